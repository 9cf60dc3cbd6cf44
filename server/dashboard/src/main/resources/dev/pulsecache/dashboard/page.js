// Polls /state and handles input.

const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 15000;
/** The server may hold a request for a second while it polls. */
const LATE_RESPONSE_MS = 2500;
const CURSOR_STEPS_BY_KEY = {ArrowLeft: -0.02, ArrowRight: 0.02};

let state = null;
let selectedName = readSelectedName();
let cursorShare = null;
let isPointerDown = false;
let requestCount = 0;
let updateFailure = null;

function readSelectedName() {
  return new URLSearchParams(location.search).get('service') ?? '';
}

function renderHeader() {
  const serviceCount = state.services.filter(service => service.name !== STORE).length;
  const processCount = state.services.reduce((sum, service) => sum + service.processCount, 0);
  const period = !state.summary ? 'measuring…'
    : state.scrapeIntervalS > 2 ? `each process is read every ${state.scrapeIntervalS} s` : 'means of the last 10 s';
  renderChildren('summary', [new Text(`${state.clusterName} · ${serviceCount} services · ${processCount} processes · ${period}`)]);
  renderChildren('service', [createHtml('option', {value: ''}, 'Whole cluster'),
    ...state.services.map(({name}) => createHtml('option', {value: name}, formatName(name)))]);
  if (getElement('service').value !== selectedName) getElement('service').value = selectedName;
}

/** All but the alerts wait while a pointer is down, so that no row moves between a press and its release. */
function renderPage() {
  if (state && !isPointerDown) {
    renderHeader();
    renderHeadlines(state);
    renderCharts(state, cursorShare);
    renderGraph(state, selectedName);
    renderTables(state, selectedName);
  }
  document.querySelector('main').classList.toggle('stale', updateFailure !== null);
  if (updateFailure !== null) {
    patchChildren(getElement('alerts'), [createAlert('error', 'The update failed, so this page is stale:', updateFailure)]);
  } else if (state) {
    renderAlerts(state);
  }
}

function setUpdateFailure(message) {
  updateFailure = message;
  renderPage();
}

async function fetchState() {
  const requestNumber = ++requestCount;
  const lateTimer = setTimeout(setUpdateFailure, LATE_RESPONSE_MS, 'the dashboard\'s process does not answer');
  try {
    const response = await fetch(`state?service=${encodeURIComponent(selectedName)}`, {signal: AbortSignal.timeout(POLL_TIMEOUT_MS)});
    const body = await response.json();
    if (!response.ok) throw new Error(body.detail);
    if (requestNumber !== requestCount) return;
    state = body;
    if (state.summary && selectedName && !state.services.some(service => service.name === selectedName)) selectService('');
    setUpdateFailure(null);
  } catch (error) {
    setUpdateFailure(error.message);
  } finally {
    clearTimeout(lateTimer);
  }
}

async function pollState() {
  await fetchState();
  setTimeout(pollState, POLL_INTERVAL_MS);
}

function selectService(name) {
  selectedName = name;
  history.replaceState(null, '', name ? `?${new URLSearchParams({service: name})}` : location.pathname);
  renderPage();
  fetchState();
}

function toggleService(element) {
  getSelection().removeAllRanges();
  selectService(element.dataset.name === selectedName ? '' : element.dataset.name);
}

function setCursor(share) {
  cursorShare = share === null ? null : Math.min(1, Math.max(0, share));
  if (state) renderCharts(state, cursorShare);
}

/** A finger leaves when it is lifted, so its cursor stays until the next touch. */
function moveCursor(event) {
  if (event.type === 'pointerleave' && event.pointerType === 'touch') return;
  const box = event.type === 'pointerleave' ? null : event.target.closest('.plot')?.querySelector('svg').getBoundingClientRect();
  setCursor(box ? (event.clientX - box.left) / box.width : null);
}

// Opening the list of a select element produces no pointerup.
document.addEventListener('pointerdown', event => isPointerDown = event.button === 0 && !event.target.closest('select'));
['pointerup', 'pointercancel'].forEach(type => document.addEventListener(type, () => isPointerDown = false));
document.addEventListener('click', event => {
  const element = event.target.closest('[data-name]');
  if (element) toggleService(element);
});
document.addEventListener('keydown', event => {
  if (event.key === 'Escape') selectService('');
  if ((event.key === 'Enter' || event.key === ' ') && event.target.matches('.node')) {
    event.preventDefault();
    toggleService(event.target);
  }
});
getElement('service').addEventListener('change', event => selectService(event.target.value));
['pointermove', 'pointerleave'].forEach(type => getElement('charts').addEventListener(type, moveCursor));
document.addEventListener('pointerdown', moveCursor);
getElement('charts').addEventListener('blur', () => setCursor(null));
getElement('charts').addEventListener('keydown', event => {
  if (event.key in CURSOR_STEPS_BY_KEY) setCursor((cursorShare ?? 1) + CURSOR_STEPS_BY_KEY[event.key]);
});
pollState();
