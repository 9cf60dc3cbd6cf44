// Renders the alerts, the headline figures and the tables.

const MAX_ALERT_SUBJECT_COUNT = 5;
const MAX_CAUSE_COUNT = 5;
const INCIDENT_TITLES = {
  MEMBERSHIP_UNKNOWN: 'Cannot list the processes',
  ZONE_DOWN: 'Zone unreachable',
  NO_QUORUM: 'No quorum',
  NO_LEADER: 'No leader',
  LEADER_AWAITED: 'Writes waited for an unresponsive leader',
  UNREACHABLE: 'Unreachable',
  NOT_READY: 'Not ready',
  AUDIT_FAILED: 'Audit failed, caching stopped',
  WRITES_WAITED: 'Writes waited for the lease of a process',
  REQUESTS_STALLED: 'Requests stalled',
  REQUESTS_FAILING: 'Requests failing',
  LEASE_OVERDUE: 'Waiting for a lease from a callee',
  LEADER_CHANGED: 'Leader changed',
  DRAINED: 'Draining or drained',
  WARMING_UP: 'Warming up',
};
const NOTICE_KINDS = ['LEASE_OVERDUE', 'LEADER_CHANGED', 'DRAINED', 'WARMING_UP'];

const getIncidentClass = kind => NOTICE_KINDS.includes(kind) ? 'low' : 'error';

const createAlert = (className, title, text) => createHtml('li', {class: className}, createHtml('b', {}, title), ` ${text}`);

function formatSubjects(subjects) {
  const omittedCount = subjects.length - MAX_ALERT_SUBJECT_COUNT;
  return subjects.slice(0, MAX_ALERT_SUBJECT_COUNT).map(formatName).join(', ') + (omittedCount > 0 ? ` and ${omittedCount} more` : '');
}

function renderAlerts({incidents, endpoints}) {
  const activeIncidents = incidents.filter(incident => incident.isActive);
  const alerts = [...Map.groupBy(activeIncidents, incident => incident.condition.kind)].map(([kind, group]) =>
    createAlert(getIncidentClass(kind), `${INCIDENT_TITLES[kind]} since ${formatTime(group[0].firstSeenMs)}:`,
      formatSubjects(group.map(incident => incident.condition.subject))));
  for (const [mode, title] of [['off', 'Caching is off:'], ['shadow', 'Shadow mode:']]) {
    const names = endpoints.filter(endpoint => endpoint.modes.includes(mode)).map(endpoint => endpoint.name);
    if (names.length > 0) alerts.push(createAlert('low', title, formatSubjects(names)));
  }
  if (document.querySelector('.paused')) {
    alerts.unshift(createAlert('low', 'Updates are paused:', 'the dimmed figures stay as they are while their text is selected.'));
  }
  patchChildren(getElement('alerts'), alerts); // Even while text is selected.
}

function listHeadlines({summary, totals}) {
  const {traffic, silentCount, stalledCount, savedRunRate, savedShare} = summary ?? {traffic: {}};
  const getTotal = name => summary ? totals[name] ?? 0 : null;
  const formatMemory = name => summary ? formatBytes(totals[name]) : '–';
  const formatEntryRate = rate => formatEntryFigure(rate, silentCount, formatRate);
  const errorDetail = silentCount > 0 ? `entry processes that do not answer: ${silentCount}`
    : `${formatShare(traffic.errorRate / traffic.rate)} of requests`;
  return [
    ['Requests', formatEntryRate(traffic.rate), `${formatShare(traffic.hitShare)} of ${stalledCount > 0 ? 'completed ' : ''}reads hit`],
    ['Stalled', formatEntryFigure(stalledCount, silentCount, formatNumber), 'requests over 0.5 s, running or just ended', stalledCount > 0 || silentCount > 0],
    ['Errors', formatEntryRate(traffic.errorRate), errorDetail, traffic.errorRate > 0 || silentCount > 0],
    ['Read p99', formatLatency(traffic.readP99Ms), `write p99 ${formatLatency(traffic.writeP99Ms)}`],
    ['Calls saved', formatRate(savedRunRate), `${formatShare(savedShare)} of calls at all levels`],
    ['Cluster writes', formatRate(getTotal('store_writes_total')),
      `mean barrier ${formatNumber(1000 * totals.store_barrier_seconds_sum / totals.store_barrier_seconds_count)} ms`],
    ['Cluster memory', formatMemory('result_bytes'), `and ${formatMemory('dependency_bytes')} of dependencies`],
  ];
}

function renderHeadlines(state) {
  renderChildren('totals', listHeadlines(state).map(([title, value, detail, isError]) => createHtml('section', {},
    createHtml('h2', {}, title), createHtml('strong', {class: isError ? 'error' : ''}, value), createHtml('small', {}, detail))));
}

/** `columns` are pairs of a heading and a function from an item to the content of its cell. */
function renderTable(id, items, columns) {
  const rows = items.map(item =>
    createHtml('tr', {}, ...columns.map(([heading, getCell]) => createHtml('td', {'data-label': heading}, getCell(item)))));
  renderChildren(id, [
    createHtml('thead', {}, createHtml('tr', {}, ...columns.map(([heading]) => createHtml('th', {}, heading)))),
    createHtml('tbody', {}, ...rows.length > 0 ? rows : [createHtml('tr', {}, createHtml('td', {class: 'none', colspan: columns.length}, 'None'))]),
  ]);
}

const createServiceButton = (service, label) => createHtml('button', {'data-name': service, 'data-key': label}, formatName(label));
const createMeter = share => createHtml('span', {}, formatShare(share), createHtml('meter', {value: share, high: 0.9}));

const TRAFFIC_COLUMNS = [
  ['Calls/s', ({traffic}) => formatNumber(traffic.rate)],
  ['Hit rate', ({traffic}) => createHtml('b', {class: getHitClass(traffic)}, formatShare(traffic.hitShare))],
  ['Errors/s', ({traffic}) => createFaultCount(traffic.errorRate)],
];

const listLargest = rates => sortDescending(Object.entries(rates), ([, rate]) => rate).slice(0, MAX_CAUSE_COUNT);
const listMissReasons = ({traffic, missRates}) => listLargest(missRates).filter(([reason]) => reason !== 'error' || traffic.errorRate === 0);

function createCauses(endpoint, writtenKey) {
  const createCause = className => ([label, rate]) => createHtml('span', {class: className}, `${label} ${formatRate(rate)}`,
    label === 'written' && writtenKey ? ` (top key: ${writtenKey})` : '');
  return createHtml('span', {class: 'causes'},
    ...listLargest(endpoint.traffic.errorRates).map(createCause('error')), ...listMissReasons(endpoint).map(createCause('')));
}

/** Explains the reasons that the table shows. */
function renderGlossary(endpoints, reasonDescriptions) {
  const reasons = new Set(endpoints.flatMap(listMissReasons).map(([reason]) => reason).sort());
  renderChildren('glossary', [...reasons].map(reason =>
    createHtml('li', {}, createHtml('b', {}, reason), `: ${reasonDescriptions[reason] ?? 'unknown to this version'}`)));
}

const sumValues = rates => Object.values(rates).reduce((sum, rate) => sum + rate, 0);

/** Failing endpoints come first, then those with the most misses. */
function compareEndpoints(a, b) {
  return b.traffic.errorRate - a.traffic.errorRate || sumValues(b.missRates) - sumValues(a.missRates) || b.traffic.rate - a.traffic.rate;
}

const createFaultCount = (count, silentCount = 0) =>
  createHtml('span', {class: count > 0 ? 'error' : 'none'}, formatEntryFigure(count, silentCount, formatNumber, '–'));

function renderZones(zones) {
  getElement('zones-section').hidden = zones.length === 0;
  renderTable('zones', zones, [
    ['Zone', zone => zone.name],
    ['Processes', zone => zone.processCount],
    ['Unreachable', zone => createFaultCount(zone.unreachableCount)],
    ['Not ready', zone => createFaultCount(zone.notReadyCount)],
    ['Drained', zone => createHtml('span', {class: zone.drainedCount > 0 ? 'low' : 'none'}, zone.drainedCount)],
    ['Shard leaders', zone => zone.leaderCount],
    ['Requests/s', ({summary}) => formatEntryFigure(summary.traffic.rate, summary.silentCount, formatNumber, '–')],
    ['Errors/s', ({summary}) => createFaultCount(summary.traffic.errorRate, summary.silentCount)],
    ['Stalled', ({summary}) => createFaultCount(summary.stalledCount, summary.silentCount)],
    ['Read p99', ({summary}) => formatLatency(summary.traffic.readP99Ms)],
    ['Write p99', ({summary}) => formatLatency(summary.traffic.writeP99Ms)],
  ]);
}

function renderTables(state, selectedName) {
  renderZones(state.zones);
  const isSelected = name => !selectedName || name === selectedName;
  const listMeasured = items => state.summary ? items : [];
  const endpoints = state.endpoints.filter(endpoint => isSelected(endpoint.service)).toSorted(compareEndpoints);
  renderGlossary(endpoints, state.reasonDescriptions);
  renderTable('endpoints', endpoints, [
    ['Endpoint', ({service, name}) => createServiceButton(service, name)],
    ['Mode', ({modes}) => createHtml('span', {class: modes.some(mode => mode === 'off' || mode === 'shadow') ? 'low' : ''}, modes.join(', ') || '–')],
    ...TRAFFIC_COLUMNS,
    ['p99', ({traffic}) => formatLatency(traffic.readP99Ms ?? traffic.writeP99Ms)],
    ['Why it fails or misses', endpoint => createCauses(endpoint, state.writtenKeysByEndpoint[endpoint.name])],
  ]);
  const edges = listMeasured(state.edges).filter(edge => !selectedName || isEdgeOf(edge, selectedName));
  renderTable('edges', sortDescending(edges, edge => edge.traffic.rate), [['Caller → callee', formatEdge], ...TRAFFIC_COLUMNS]);
  renderTable('hot-keys', state.hotKeys, [
    ['Key', hotKey => hotKey.key],
    ['Writes/s', hotKey => formatNumber(hotKey.writeRate)],
    ['Fan-out', hotKey => formatNumber(hotKey.fanOut)],
  ]);
  const services = listMeasured(state.services).filter(service => isSelected(service.name));
  renderTable('services', sortDescending(services, service => Math.max(service.maxResultBudgetShare, service.maxDependencyBudgetShare)), [
    ['Service', ({name}) => createServiceButton(name, name)],
    ['Processes', service => service.processCount],
    ['Revoked/s', service => formatNumber(service.revokedResultRate)],
    ['Evicted/s', service => formatNumber(service.evictionRate)],
    ['Results', service => createMeter(service.maxResultBudgetShare)],
    ['Dependencies', service => createMeter(service.maxDependencyBudgetShare)],
  ]);
  renderTable('incidents', state.incidents, [
    ['Incident', ({condition}) => `${INCIDENT_TITLES[condition.kind]}: ${formatName(condition.subject)}`],
    ['From', incident => formatTime(incident.firstSeenMs)],
    ['Until', incident => incident.isActive ? createHtml('b', {class: getIncidentClass(incident.condition.kind)}, 'now') : formatTime(incident.lastSeenMs)],
  ]);
}
