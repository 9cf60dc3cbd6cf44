// Layered graph layout. It depends only on the topology, so nodes stay still while rates change.

const NODE_WIDTH = 124;
const NODE_HEIGHT = 33;
const COLUMN_WIDTH = 178;
const ROW_HEIGHT = 40;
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
    // Staggered layers keep an edge that skips a layer from passing behind that layer's node.
    const offset = (rowHeight - NODE_HEIGHT) * [0.5, 0.25, 0.75][depth % 3];
    positions.set(name, {x: MARGIN + depth * COLUMN_WIDTH, y: index * rowHeight + offset});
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

function createEdgePath(source, target) {
  const [x1, y1, x2, y2] = [source.x + NODE_WIDTH, source.y + NODE_HEIGHT / 2, target.x, target.y + NODE_HEIGHT / 2];
  const offset = Math.max(30, (x2 - x1) / 2);
  return `M${x1},${y1} C${x1 + offset},${y1} ${x2 - offset},${y2} ${x2},${y2}`;
}
