// Formats figures. One that has no sample is null, and is shown as a dash.

const STORE = '$store';
const NUMBER_FORMAT = new Intl.NumberFormat('en', {notation: 'compact', maximumSignificantDigits: 3});

const sortDescending = (items, getValue) => items.toSorted((a, b) => getValue(b) - getValue(a));
const formatNumber = value => !Number.isFinite(value) ? '–'
  : value > 0 && value < 0.05 ? '<0.1' : NUMBER_FORMAT.format(Math.round(value * 10) / 10);
const formatRate = value => Number.isFinite(value) ? `${formatNumber(value)}/s` : '–';
const formatName = name => name.replace(STORE, 'Store');
const formatTime = timeMs => new Date(timeMs).toLocaleTimeString('en-GB');

/** Nobody counts the requests, errors and stalls of a silent entry process's clients, so 0 is then no figure. */
const getEntryFigure = (value, silentCount) => silentCount > 0 && value === 0 ? null : value;

function formatEntryFigure(value, silentCount, formatValue, unknownText = 'Unknown') {
  return getEntryFigure(value, silentCount) === null ? unknownText : `${silentCount > 0 ? '≥ ' : ''}${formatValue(value)}`;
}

/** Never rounds to 0% or 100%, which would hide rare errors and misses. */
function formatShare(share) {
  if (!Number.isFinite(share)) return '–';
  if (share > 0 && share < 0.005) return '<1%';
  return share >= 0.995 && share < 1 ? '>99%' : `${Math.round(share * 100)}%`;
}

/** A latency is the upper limit of a histogram bucket, or 0 for a hit. */
const formatLatency = ms => !Number.isFinite(ms) ? '–' : ms === 0 ? 'hit' : ms >= 1000 ? `≤${ms / 1000} s` : `≤${ms} ms`;

function formatBytes(byteCount = 0) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${Number((byteCount / 1024 ** exponent).toPrecision(3))} ${['B', 'KiB', 'MiB', 'GiB', 'TiB'][exponent]}`;
}

const getHitClass = ({hitShare}) => hitShare === null ? 'none' : hitShare >= 0.8 ? 'high' : hitShare >= 0.4 ? 'medium' : 'low';

function formatTraffic({rate, hitShare, errorRate}) {
  const detail = errorRate > 0 ? `${formatShare(errorRate / rate)} errors` : hitShare === null ? '' : `${formatShare(hitShare)} hits`;
  return [formatRate(rate), detail].filter(Boolean).join(' · ');
}
