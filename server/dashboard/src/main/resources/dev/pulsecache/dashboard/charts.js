// Draws the history. A series has a gap where it has no sample.

const MIN_CHART_SPAN_MS = 60_000;
const MAX_POINT_GAP_MS = 10_000;
const MIN_LATENCY_MS = 0.1;

/** Returns the least of 1, 2, 4, 6, 8 or 10 times a power of ten that is not below `value`. */
function roundUpLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 4, 6, 8, 10].map(factor => factor * magnitude).find(limit => limit >= value);
}

function createLinearScale(max, formatTick) {
  return {getShare: value => value / max, labels: [max, max / 2, 0].map(formatTick)};
}

/** Spans two, four or six decades, so that its middle is a power of ten. */
function createLatencyScale(maxMs) {
  const decadeCount = 2 * Math.max(1, Math.ceil(Math.log10(maxMs / MIN_LATENCY_MS) / 2));
  return {
    getShare: ms => Math.log10(Math.max(ms, MIN_LATENCY_MS) / MIN_LATENCY_MS) / decadeCount,
    labels: [10 ** (decadeCount - 1), 10 ** (decadeCount / 2 - 1), 0].map(ms => formatLatency(ms).replace('≤', '')),
  };
}

const CHARTS = [
  {
    title: 'Requests', formatValue: (rate, point) => formatEntryFigure(rate, point?.silentCount, formatRate, '–'),
    createScale: max => createLinearScale(roundUpLimit(max), formatRate),
    series: [['rate', 'all', 'medium'], ['errorRate', 'errors', 'error']],
  },
  {
    title: 'Latency', formatValue: formatLatency, createScale: createLatencyScale,
    series: [['writeP99Ms', 'write p99', 'low'], ['readP99Ms', 'read p99', 'medium'], ['readP50Ms', 'read p50', 'high']],
  },
  {
    title: 'Cache', formatValue: formatShare, createScale: () => createLinearScale(1, formatShare),
    series: [['hitShare', 'hit rate', 'medium'], ['savedShare', 'calls saved', 'high']],
  },
];

function createLinePath(points, field, getX, scale) {
  return points.map((point, index) => {
    const previous = points[index - 1];
    const isConnected = previous && previous[field] !== null && point.timeMs - previous.timeMs < MAX_POINT_GAP_MS;
    // A segment of length 0 makes an isolated sample visible.
    return point[field] === null ? ''
      : `${isConnected ? 'L' : 'M'}${getX(point).toFixed(2)},${(100 - 100 * scale.getShare(point[field])).toFixed(1)}h0`;
  }).join('');
}

/** The legends show the point nearest to `cursorShare` of the time axis, or the latest if that is null. */
function renderCharts({history, timeMs}, cursorShare) {
  const points = history.map(point =>
    ({...point, rate: getEntryFigure(point.rate, point.silentCount), errorRate: getEntryFigure(point.errorRate, point.silentCount)}));
  const startMs = Math.min(points[0]?.timeMs ?? timeMs, timeMs - MIN_CHART_SPAN_MS);
  const getX = point => 100 * (point.timeMs - startMs) / (timeMs - startMs);
  const shownPoint = sortDescending(points, point => -Math.abs(getX(point) - 100 * (cursorShare ?? 1)))[0];
  const hasCursor = shownPoint && cursorShare !== null;
  renderChildren('charts', CHARTS.map(({title, formatValue, createScale, series}) => {
    const scale = createScale(Math.max(1, ...series.flatMap(([field]) => points.map(point => point[field]))));
    return createHtml('section', {},
      createHtml('h2', {}, title, createHtml('small', {}, hasCursor ? `at ${formatTime(shownPoint.timeMs)}` : '')),
      createHtml('p', {class: 'legend'}, ...series.map(([field, label, color]) =>
        createHtml('span', {}, createHtml('i', {class: color}), `${label} `, createHtml('b', {}, formatValue(shownPoint?.[field], shownPoint))))),
      createHtml('div', {class: 'plot'},
        createHtml('div', {class: 'y-axis'}, ...scale.labels.map(label => createHtml('small', {}, label))),
        createSvg('svg', {viewBox: '0 0 100 100', preserveAspectRatio: 'none', role: 'img', 'aria-label': `${title} over time`},
          createSvg('path', {class: 'grid', d: `M0,0H100M0,50H100M0,100H100${hasCursor ? `M${getX(shownPoint)},0V100` : ''}`}),
          ...series.map(([field, , color]) => createSvg('path', {class: `line ${color}`, d: createLinePath(points, field, getX, scale)}))),
        createHtml('div', {class: 'x-axis'},
          ...[startMs, (startMs + timeMs) / 2, timeMs].map(tickMs => createHtml('small', {}, formatTime(tickMs))))));
  }));
}
