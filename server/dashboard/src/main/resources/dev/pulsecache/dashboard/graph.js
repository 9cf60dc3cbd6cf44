// Draws the call graph.

const MAX_LABEL_LENGTH = 16;

const formatEdge = edge => `${formatName(edge.caller)} → ${formatName(edge.callee)}`;
const isEdgeOf = (edge, name) => edge.caller === name || edge.callee === name;
const getTrafficClass = traffic => traffic.errorRate > 0 ? 'error' : getHitClass(traffic);

function createEdge(edge, positions, maxRate, selectedName) {
  const selectionClass = selectedName && (isEdgeOf(edge, selectedName) ? 'highlighted' : 'dimmed');
  return createSvg('path', {
    class: joinClasses('edge', getTrafficClass(edge.traffic), edge.callee === STORE && 'store', selectionClass),
    d: createEdgePath(edge, positions),
    'stroke-width': 1 + 5 * Math.sqrt(edge.traffic.rate / maxRate),
  }, createSvg('title', {}, `${formatEdge(edge)}: ${formatTraffic(edge.traffic)}`));
}

function createNode(service, {x, y}, state, selectedName) {
  const name = formatName(service.name);
  const isDimmed = selectedName && ![selectedName, ...listNeighbors(selectedName, state.edges)].includes(service.name);
  const hasFault = state.incidents.some(({isActive, condition}) => isActive && condition.service === service.name);
  const attributes = {
    class: joinClasses('node', getTrafficClass(service.traffic), isDimmed && 'dimmed', hasFault && 'failed'),
    transform: `translate(${x},${y})`,
    role: 'button',
    tabindex: 0,
    'aria-pressed': service.name === selectedName,
    'data-name': service.name,
    'data-key': service.name,
  };
  return createSvg('g', attributes,
    createSvg('title', {}, `${name} (processes: ${service.processCount})`),
    createSvg('rect', {width: NODE_WIDTH, height: NODE_HEIGHT, rx: 6}),
    createSvg('text', {class: 'name', x: 7, y: 14}, name.length > MAX_LABEL_LENGTH ? `${name.slice(0, MAX_LABEL_LENGTH - 1)}…` : name),
    createSvg('text', {x: 7, y: 28}, state.summary ? formatTraffic(service.traffic) : '–'));
}

function renderGraph(state, selectedName) {
  const {positions, width, height} = computeLayout(state.services.map(service => service.name), state.edges);
  const maxRate = Math.max(1, ...state.edges.map(edge => edge.traffic.rate));
  const svg = getElement('graph');
  svg.setAttribute('viewBox', `0 0 ${width} ${height}`);
  Object.assign(svg.style, {minWidth: `${width * 0.85}px`, maxWidth: `${width * 1.15}px`});
  renderChildren('graph', [
    createSvg('g', {}, ...state.edges.map(edge => createEdge(edge, positions, maxRate, selectedName))),
    createSvg('g', {}, ...state.services.map(service => createNode(service, positions.get(service.name), state, selectedName))),
  ]);
}
