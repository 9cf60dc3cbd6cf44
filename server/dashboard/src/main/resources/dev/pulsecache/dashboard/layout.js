// Layered graph layout. It depends only on the topology, so nodes stay still while rates change.

const NODE_WIDTH = 124;
const NODE_HEIGHT = 33;
const COLUMN_WIDTH = 178;
const ROW_HEIGHT = 40;
const CURVE_OFFSET = (COLUMN_WIDTH - NODE_WIDTH) / 2;
const MARGIN = 4;
const MIN_ROW_COUNT = 5;
const SWEEP_COUNT = 8;

/** Groups `names` by their longest path from a root. An edge that closes a cycle is ignored. */
function assignLayers(names, edges) {
  const depths = new Map();
  function getDepth(name) {
    if (!depths.has(name)) {
      depths.set(name, -1);
      const callerDepths = edges.filter(edge => edge.callee === name).map(edge => getDepth(edge.caller));
      depths.set(name, Math.max(-1, ...callerDepths) + 1);
    }
    return depths.get(name);
  }
  const layers = [];
  names.forEach(name => (layers[getDepth(name)] ??= []).push(name));
  return layers;
}

function listNeighbors(name, edges) {
  return edges.flatMap(edge => edge.caller === name ? [edge.callee] : edge.callee === name ? [edge.caller] : []);
}

/** Returns the graph's size and each node's top left corner. Barycenter sweeps reduce crossings. */
function computeLayout(names, edges) {
  const layers = assignLayers(names, edges);
  const height = Math.max(MIN_ROW_COUNT, ...layers.map(layer => layer.length)) * ROW_HEIGHT;
  const positions = new Map();
  const positionLayer = (layer, depth) => layer.forEach((name, index) => {
    const rowHeight = height / layer.length;
    positions.set(name, {x: MARGIN + depth * COLUMN_WIDTH, y: (index + 0.5) * rowHeight - NODE_HEIGHT / 2});
  });
  function getBarycenter(name) {
    const group = [name, ...listNeighbors(name, edges)];
    return group.reduce((sum, member) => sum + positions.get(member).y, 0) / group.length;
  }
  layers.forEach(positionLayer);
  for (let sweep = 0; sweep < SWEEP_COUNT; sweep++) {
    layers.forEach((layer, depth) => positionLayer(layer.sort((a, b) => getBarycenter(a) - getBarycenter(b)), depth));
  }
  return {positions, height, width: Math.max(0, layers.length - 1) * COLUMN_WIDTH + NODE_WIDTH + 2 * MARGIN};
}

/** Returns an SVG path that passes above or below the nodes of the layers that it skips. */
function createEdgePath({caller, callee}, positions) {
  const [source, target] = [positions.get(caller), positions.get(callee)];
  const endY = target.y + NODE_HEIGHT / 2;
  let [x, y] = [source.x + NODE_WIDTH, source.y + NODE_HEIGHT / 2];
  const createCurve = (nextX, nextY) => ` C${x + CURVE_OFFSET},${y} ${nextX - CURVE_OFFSET},${nextY} ${nextX},${nextY}`;
  let path = `M${x},${y}`;
  for (let layerX = source.x + COLUMN_WIDTH; layerX < target.x; layerX += COLUMN_WIDTH) {
    const node = [...positions.values()].find(position =>
      position.x === layerX && Math.abs(position.y + NODE_HEIGHT / 2 - y) < ROW_HEIGHT / 2);
    const nextY = node ? node.y + (NODE_HEIGHT + (endY < y ? -ROW_HEIGHT : ROW_HEIGHT)) / 2 : y;
    path += `${createCurve(layerX, nextY)} h${NODE_WIDTH}`;
    [x, y] = [layerX + NODE_WIDTH, nextY];
  }
  return path + createCurve(target.x, endY);
}
