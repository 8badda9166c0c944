// Formats numbers for display. A missing value is a dash.

const MISSING = '–';
const COUNT_FORMAT = new Intl.NumberFormat('en', { maximumFractionDigits: 0 });
const LIST_FORMAT = new Intl.ListFormat('en-GB');

export function formatCount(value) {
  return value == null ? MISSING : COUNT_FORMAT.format(value);
}

export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? '' : 's'}`;
}

export function formatMillis(value) {
  if (value == null) {
    return MISSING;
  }
  return `${Math.abs(value) < 9.95 ? value.toFixed(1) : formatCount(value)}\u00a0ms`;
}

export function formatPercent(share) {
  return `${Math.round(100 * share)}%`;
}

export function formatDuration(seconds) {
  if (seconds < 120) {
    return `${Math.round(seconds)} s`;
  }
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

export function formatList(items) {
  return LIST_FORMAT.format(items);
}

export function truncateText(text, maxLength) {
  const characters = [...text];
  return characters.length > maxLength ? `${characters.slice(0, maxLength - 1).join('')}…` : text;
}
