// Polls /state and renders it. Cluster data enters the document only as text nodes and attribute values.

const POLL_INTERVAL_MS = 2000;
const POLL_TIMEOUT_MS = 15000;
const MAX_HOT_KEY_COUNT = 20;
const MAX_LABEL_LENGTH = 16;
const STORE = '$store';
const NUMBER_FORMAT = new Intl.NumberFormat('en', {notation: 'compact'});

let graph = {services: [], edges: []};
let selectedName = null;

const getElement = id => document.getElementById(id);

function populateElement(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}
const createHtml = (tag, attributes, ...children) => populateElement(document.createElement(tag), attributes, children);
const createSvg = (tag, attributes, ...children) =>
  populateElement(document.createElementNS(getElement('graph').namespaceURI, tag), attributes, children);
const joinClasses = (...names) => names.filter(Boolean).join(' ');
const sortDescending = (items, getValue) => items.toSorted((a, b) => getValue(b) - getValue(a));

const formatNumber = (value = 0) => Number.isFinite(value) ? NUMBER_FORMAT.format(Math.round(value * 10) / 10) : '–';
const formatRate = value => `${formatNumber(value)}/s`;
const formatShare = share => Number.isFinite(share) ? `${Math.round(share * 100)}%` : '–';
const formatName = name => name === STORE ? 'Store' : name;
const formatEdge = edge => `${formatName(edge.caller)} → ${formatName(edge.callee)}`;
const formatTraffic = ({rate, hitShare}) => formatRate(rate) + (hitShare >= 0 ? ` · ${formatShare(hitShare)} hits` : '');
const getHitClass = ({hitShare}) => hitShare >= 0.8 ? 'high' : hitShare >= 0.4 ? 'medium' : hitShare >= 0 ? 'low' : 'none';

function formatBytes(byteCount = 0) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${Number((byteCount / 1024 ** exponent).toPrecision(3))} ${['B', 'KiB', 'MiB', 'GiB', 'TiB'][exponent]}`;
}

function sumMetrics(items) {
  const sums = {};
  items.flatMap(item => Object.entries(item.metrics)).forEach(([name, value]) => sums[name] = (sums[name] ?? 0) + value);
  return sums;
}

/** Reads the `call` or `request` metrics. The hit share excludes writes and reads that bypass the cache. */
function getTraffic(metrics, prefix, callerHitRate = 0) {
  const hitRate = (metrics[`${prefix}_hits_total`] ?? 0) + callerHitRate;
  const missRate = metrics[`${prefix}_misses_total`] ?? 0;
  const cacheableRate = hitRate + Math.max(0, missRate - (metrics[`${prefix}_unsaved_total:not_requested`] ?? 0));
  return {hitRate, rate: hitRate + missRate, hitShare: cacheableRate > 1e-6 ? hitRate / cacheableRate : NaN};
}

function buildGraph(state) {
  const reports = new Map(Object.entries(state.services));
  const edges = [...reports].flatMap(([caller, report]) => {
    // A service that does not answer keeps its edges, so that the layout stays the same.
    const callees = report.unreachableIds.length === report.processCount
      ? graph.edges.filter(edge => edge.caller === caller).map(edge => [edge.callee, {}])
      : Object.entries(report.callees);
    return callees.filter(([callee]) => reports.has(callee))
      .map(([callee, metrics]) => ({caller, callee, ...getTraffic(metrics, 'call')}));
  });
  const services = [...reports].map(([name, report]) => {
    const callerHitRate = edges.filter(edge => edge.callee === name).reduce((sum, edge) => sum + edge.hitRate, 0);
    const traffic = name === STORE
      ? getTraffic(sumMetrics([...reports.values()].map(caller => ({metrics: caller.callees[STORE] ?? {}}))), 'call')
      : getTraffic(report.metrics, 'request', callerHitRate);
    return {name, ...report, ...traffic};
  });
  return {services, edges};
}

function listAlerts(services) {
  return [
    ['Unreachable', services.flatMap(service => service.unreachableIds)],
    ['Audit failed, caching stopped', services.flatMap(service => service.auditFailures)],
    ['Lease from a callee overdue', services.filter(service => service.metrics.late_links > 0).map(service => service.name)],
  ].filter(([, names]) => names.length > 0).map(([title, names]) => `${title}: ${names.join(', ')}`);
}

function renderAlerts(alerts) {
  getElement('alerts').replaceChildren(...alerts.map(text => createHtml('li', {}, text)));
}

function renderTotals() {
  const sums = sumMetrics(graph.services);
  const calls = getTraffic(sums, 'call');
  const totals = [
    ['Calls saved', formatRate(calls.hitRate), `${formatShare(calls.hitShare)} of cacheable calls`],
    ['Store writes', formatRate(sums.store_writes_total),
      `mean barrier ${formatNumber(1000 * sums.store_barrier_seconds_sum / sums.store_barrier_seconds_count)} ms`],
    ['Invalidations', formatRate(sums.invalidated_grants_total), `${formatRate(sums.revoked_results_total)} results revoked`],
    ['Overdue leases', `${sums.late_links ?? 0} of ${sums.downstream_links ?? 0}`,
      `${formatRate(sums.timed_out_grants_total)} grants timed out`],
    ['Result memory', formatBytes(sums.result_bytes), `of ${formatBytes(sums.result_budget_bytes)}`],
    ['Dependency memory', formatBytes(sums.dependency_bytes), `of ${formatBytes(sums.dependency_budget_bytes)}`],
    ['Audit failures', new Set(graph.services.flatMap(service => service.auditFailures)).size,
      `${formatRate(sums.audit_comparisons_total)} comparisons`],
  ];
  getElement('totals').replaceChildren(...totals.map(([title, value, detail]) =>
    createHtml('section', {}, createHtml('h2', {}, title), createHtml('strong', {}, value), createHtml('small', {}, detail))));
}

const isEdgeSelected = edge => edge.caller === selectedName || edge.callee === selectedName;

function createEdge(edge, positions, maxRate) {
  const selectionClass = selectedName && (isEdgeSelected(edge) ? 'highlighted' : 'dimmed');
  return createSvg('path', {
    class: joinClasses('edge', getHitClass(edge), edge.callee === STORE && 'store', selectionClass),
    d: createEdgePath(edge, positions),
    'stroke-width': 1 + 5 * Math.sqrt(edge.rate / maxRate),
  }, createSvg('title', {}, `${formatEdge(edge)}: ${formatTraffic(edge)}`));
}

function createNode(service, {x, y}) {
  const name = formatName(service.name);
  const isDimmed = selectedName && ![selectedName, ...listNeighbors(selectedName, graph.edges)].includes(service.name);
  const attributes = {
    class: joinClasses('node', getHitClass(service), isDimmed && 'dimmed', listAlerts([service]).length > 0 && 'failed'),
    transform: `translate(${x},${y})`,
    role: 'button',
    tabindex: 0,
    'aria-pressed': service.name === selectedName,
    'data-name': service.name,
  };
  return createSvg('g', attributes,
    createSvg('title', {}, `${name} (processes: ${service.processCount})`),
    createSvg('rect', {width: NODE_WIDTH, height: NODE_HEIGHT, rx: 6}),
    createSvg('text', {class: 'name', x: 7, y: 14}, name.length > MAX_LABEL_LENGTH ? `${name.slice(0, MAX_LABEL_LENGTH - 1)}…` : name),
    createSvg('text', {x: 7, y: 28}, formatTraffic(service)));
}

function renderGraph() {
  const {positions, width, height} = computeLayout(graph.services.map(service => service.name), graph.edges);
  const maxRate = Math.max(1, ...graph.edges.map(edge => edge.rate));
  const focusedName = document.activeElement?.dataset.name;
  const nodes = graph.services.map(service => createNode(service, positions.get(service.name)));
  const svg = getElement('graph');
  svg.setAttribute('viewBox', `0 0 ${width} ${height}`);
  Object.assign(svg.style, {minWidth: `${width * 0.75}px`, maxWidth: `${width * 1.25}px`});
  svg.replaceChildren(...graph.edges.map(edge => createEdge(edge, positions, maxRate)), ...nodes);
  nodes.find(node => node.dataset.name === focusedName)?.focus({preventScroll: true});
}

function renderTable(id, headings, rows) {
  const createRow = (tag, cells) => createHtml('tr', {}, ...cells.map(cell => createHtml(tag, {}, cell)));
  getElement(id).replaceChildren(createRow('th', headings), ...rows.map(cells => createRow('td', cells)));
}

const createMeter = (share = 0) => createHtml('span', {}, formatShare(share), createHtml('meter', {value: share, high: 0.9}));

function renderSelection() {
  renderGraph();
  getElement('edge-scope').textContent = selectedName ? `of ${formatName(selectedName)}` : 'by call rate';
  renderTable('edges', ['Caller → callee', 'Calls/s', 'Hit rate'],
    sortDescending(graph.edges.filter(edge => !selectedName || isEdgeSelected(edge)), edge => edge.rate).map(edge =>
      [formatEdge(edge), formatNumber(edge.rate), createHtml('b', {class: getHitClass(edge)}, formatShare(edge.hitShare))]));
  const services = graph.services.filter(service => !selectedName || service.name === selectedName);
  renderTable('services', ['Service', 'Invalidations', 'Evictions', 'Results', 'Dependencies'],
    sortDescending(services, service => Math.max(0, ...Object.values(service.maxBudgetShares)))
      .map(({name, metrics, maxBudgetShares}) => [
        formatName(name), formatRate(metrics.invalidated_grants_total), formatRate(metrics.evictions_total),
        createMeter(maxBudgetShares.result), createMeter(maxBudgetShares.dependency)]));
}

function renderState(state) {
  graph = buildGraph(state);
  const serviceCount = graph.services.filter(service => service.name !== STORE).length;
  const processCount = graph.services.reduce((sum, service) => sum + service.processCount, 0);
  getElement('summary').textContent =
    `${state.clusterName} · ${serviceCount} services · ${processCount} processes · ${new Date().toLocaleTimeString()}`;
  renderAlerts(listAlerts(graph.services));
  renderTotals();
  renderSelection();
  renderTable('hot-keys', ['Key', 'Barriers/s', 'Fan-out'],
    sortDescending(state.hotKeys, hotKey => hotKey.barrierRate).slice(0, MAX_HOT_KEY_COUNT)
      .map(({key, barrierRate, fanOut}) => [key, formatNumber(barrierRate), formatNumber(fanOut)]));
}

async function pollState() {
  const mainClasses = document.querySelector('main').classList;
  try {
    const response = await fetch('state', {signal: AbortSignal.timeout(POLL_TIMEOUT_MS)});
    const body = await response.json();
    if (!response.ok) throw new Error(body.detail);
    renderState(body);
    mainClasses.remove('stale');
  } catch (error) {
    renderAlerts([`The update failed, so this page is stale: ${error.message}`]);
    mainClasses.add('stale');
  }
  setTimeout(pollState, POLL_INTERVAL_MS);
}

function toggleSelection(node) {
  selectedName = node && node.dataset.name !== selectedName ? node.dataset.name : null;
  renderSelection();
}

getElement('graph').addEventListener('click', event => toggleSelection(event.target.closest('.node')));
document.addEventListener('keydown', event => {
  if (event.key === 'Enter') toggleSelection(event.target.closest('.node'));
  if (event.key === 'Escape') toggleSelection(null);
});
pollState();
