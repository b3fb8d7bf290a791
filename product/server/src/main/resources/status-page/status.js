// Polls status.json and renders it. Text reaches the page only as text nodes, never as markup.
const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 20000;
const STALE_TIMEOUT_MS = 4000;
const RATE_SAMPLE_COUNT = 10;
const PAGE_SIZE = 50;
const MAX_SUMMARY_ROW_COUNT = 20;
const MAX_NAME_LENGTH = 36;
const UNKNOWN = '–';
const BYTE_UNITS = ['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB', 'EiB'];
/** In the order of increasing severity. */
const HEALTH_BADGES = {
  HEALTHY: ['healthy', 'good'],
  UNDER_REPLICATED: ['under-replicated', 'warning'],
  UNDER_MIN_ISR: ['writes refused', 'critical'],
  READ_ONLY: ['read-only', 'critical'],
  NO_ANSWER: ['leader does not answer', 'critical'],
  OFFLINE: ['offline', 'critical'],
};

/** The area and the description of each histogram, in the order of the table. The store's calls follow them. */
const HISTOGRAM_TITLES = {
  'client_produce_seconds': ['Produce', 'Whole request'],
  'produce_stage_seconds{stage="append"}': ['Produce', 'Validation and append'],
  'produce_stage_seconds{stage="replication"}': ['Produce', 'Replication'],
  'produce_stage_seconds{stage="put_wait"}': ['Produce', 'Wait for a PUT'],
  'produce_stage_seconds{stage="put"}': ['Produce', 'PUT'],
  'produce_stage_seconds{stage="pacing"}': ['Produce', 'Pacing of the response'],
  'wal_sync_seconds': ['Disk', 'WAL sync'],
  'shard_run_queue_seconds': ['CPU', 'Run queue time of a shard, per second'],
  'cpu_steal_seconds': ['CPU', 'Steal time of a CPU, per second'],
};
const STORE_CALL_PATTERN = /^store_call_seconds\{operation="(\w+)"}$/;

/** The brokers' counters and histograms, and the high watermarks in the polls before the current one, oldest first. */
const earlierSamples = [];
let current = null;
let pageIndex = 0;

const getElement = (id) => document.getElementById(id);
const sumValues = (items, getValue) => items.reduce((sum, item) => sum + (getValue(item) ?? 0), 0);
const getHealth = (partition) => (partition.leaderReplica || partition.health === 'OFFLINE' ? partition.health : 'NO_ANSWER');
const getSeverity = (partition) => Object.keys(HEALTH_BADGES).indexOf(getHealth(partition));
const formatCount = (count) => count.toLocaleString('en-US');
const formatRate = (rate) => (rate === null ? UNKNOWN : `${formatBytes(rate)}/s`);
const formatOffsets = (start, end) => (end > start ? `[${start}, ${end})` : 'none');

function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log2(Math.max(1, byteCount)) / 10);
  return `${(byteCount / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${BYTE_UNITS[exponent]}`;
}

const formatLatency = (latencyMs) => `${latencyMs.toFixed(latencyMs < 10 ? 1 : 0)} ms`;

function formatDuration(durationMs) {
  const [unit, unitMs] = [['days', 86400000], ['h', 3600000], ['min', 60000]]
    .find(([, lengthMs]) => durationMs >= 2 * lengthMs) ?? ['s', 1000];
  return `${Math.floor(durationMs / unitMs)} ${unit}`;
}

function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

const createCell = (...children) => createElement('td', '', ...children);
const createNumberCell = (text) => createElement('td', 'number', text);
const createBadge = (text, severity) => createElement('span', `badge ${severity}`, text);

/** Returns a cell whose text may be cut off, with the whole text as its tooltip. */
function createNameCell(text) {
  return Object.assign(createCell(text), {title: text});
}

/** Returns a cell in which only the topic's name may be cut off. */
function createPartitionNameCell(topicName, index) {
  const shownName = topicName.length > MAX_NAME_LENGTH ? `${topicName.slice(0, MAX_NAME_LENGTH - 1)}…` : topicName;
  return Object.assign(createElement('td', 'partition-name', `${shownName}-${index}`), {title: `${topicName}-${index}`});
}

/** Replaces only the nodes that have changed, so that selected text stays selected while the page updates. */
function mergeChildren(parent, children) {
  children.forEach((child, index) => {
    const previous = parent.childNodes[index];
    if (!previous) {
      parent.append(child);
    } else if (previous.cloneNode().isEqualNode(child.cloneNode())) {
      mergeChildren(previous, [...child.childNodes]);
    } else {
      previous.replaceWith(child);
    }
  });
  [...parent.childNodes].slice(children.length).forEach((node) => node.remove());
}

const updateChildren = (id, children) => mergeChildren(getElement(id), children);

/** Returns a bar of [className, size] parts, scaled to totalSize. */
function createBar(parts, totalSize) {
  return createElement('span', 'bar', ...parts.filter(([, size]) => size > 0).map(([className, size]) => {
    const part = createElement('span', className);
    part.style.width = `${100 * size / totalSize}%`;
    return part;
  }));
}

/** Returns the rate of one of a broker's byte counters, or null before the second sample and after a restart. */
function computeRate(broker, counterName) {
  const [sample] = earlierSamples;
  const earlierUsage = sample?.brokers.find((other) => other.brokerId === broker.brokerId)?.usage;
  if (!broker.usage || !earlierUsage) {
    return null;
  }
  const byteCount = broker.usage.counters[counterName] - earlierUsage.counters[counterName];
  return byteCount < 0 ? null : 1000 * byteCount / (current.timeMs - sample.timeMs);
}

/** Returns the records per second of a partition, or null if its leader has not answered in both samples. */
function computeRecordRate(name, partition) {
  const [sample] = earlierSamples;
  const recordCount = partition.leaderReplica?.highWatermark - sample?.highWatermarks.get(name);
  return recordCount >= 0 ? Math.round(1000 * recordCount / (current.timeMs - sample.timeMs)) : null;
}

function listPartitions(topics) {
  return topics.flatMap((topic) => topic.partitions.map((partition) => {
    const name = `${topic.name}-${partition.index}`;
    return {name, topicName: topic.name, partition, rate: computeRecordRate(name, partition)};
  }));
}

function renderSummary() {
  const {cluster} = current;
  const partitions = cluster.topics.flatMap((topic) => topic.partitions);
  const formatTotalRate = (counterName) =>
    formatRate(earlierSamples.length === 0 ? null : sumValues(cluster.brokers, (broker) => computeRate(broker, counterName)));
  getElement('source').textContent = `Cluster ${cluster.clusterId} · generation ${cluster.generation} · `
    + `from broker ${current.brokerId} at ${new Date(current.timeMs).toLocaleTimeString()}`;
  updateChildren('totals', [
    ['Produced', formatTotalRate('producedBytes')],
    ['Sent to clients', formatTotalRate('sentBytes')],
    ['Uploaded', formatTotalRate('uploadedBytes')],
    ['Remote history', formatBytes(sumValues(partitions, (partition) => partition.remoteSizeBytes))],
    ['Not uploaded', formatBytes(sumValues(partitions, (partition) => partition.leaderReplica?.backlogBytes))],
    ['Healthy partitions', `${formatCount(partitions.filter((partition) => getHealth(partition) === 'HEALTHY').length)} `
      + `of ${formatCount(partitions.length)}`],
  ].map(([name, value]) => createElement('div', '', createElement('dt', '', name), createElement('dd', '', value))));
  getElement('problem-section').hidden = cluster.problems.length === 0;
  updateChildren('problems', cluster.problems.map(createProblemItem));
  getElement('slowdown-section').hidden = cluster.slowdowns.length === 0;
  updateChildren('slowdowns', cluster.slowdowns.map(createProblemItem));
}

function createProblemItem({description, action}) {
  const [title] = description.split(': ');
  return createElement('li', 'notice',
    createElement('strong', '', title), description.slice(title.length), createElement('div', 'muted', action));
}

function createGroupRow({groupId, topic, recordCount, ageMs}) {
  return createElement('tr', '', createNameCell(groupId), createNameCell(topic),
    createNumberCell(formatCount(recordCount)), createNumberCell(formatDuration(ageMs)));
}

function createBrokerRow(broker) {
  const {usage} = broker;
  const state = usage ? createBadge(broker.status.toLowerCase(), broker.status === 'ACTIVE' ? 'good' : 'warning')
    : createBadge(broker.status === 'ACTIVE' ? 'no answer' : 'down', 'critical');
  const row = createElement('tr', '', createCell(broker.brokerId), createNameCell(broker.address),
    createNameCell(broker.rack ?? UNKNOWN), createCell(state));
  if (!usage) {
    row.append(Object.assign(createCell(), {colSpan: 9}));
    return row;
  }
  const {backlogBytes, usedBytes, capacityBytes} = usage.tiering;
  row.append(
    createNumberCell(`${usage.leaderCount} of ${usage.replicaCount}`),
    ...['producedBytes', 'sentBytes', 'uploadedBytes'].map((name) => createNumberCell(formatRate(computeRate(broker, name)))),
    createNumberCell(formatBytes(backlogBytes)),
    createNumberCell(`${formatDuration(usage.uploadLagMs)} / ${formatDuration(usage.tiering.recoveryPointMs)}`),
    createElement('td', 'capacity', createBar([['both', usedBytes - backlogBytes], ['local', backlogBytes]], capacityBytes),
      `${formatBytes(usedBytes)} of ${formatBytes(capacityBytes)}`),
    createNumberCell(usage.timeUntilFullMs < 0 ? UNKNOWN : formatDuration(usage.timeUntilFullMs)),
    createNumberCell(formatCount(usage.storeErrorCount)));
  return row;
}

/** Returns a quantile in milliseconds, interpolated within its bucket, and at most the highest bound. */
function estimateQuantile(counts, quantile) {
  let remainingCount = quantile * sumValues(counts, (count) => count);
  let lowerMs = 0;
  for (const [index, upperMs] of current.bucketBoundsMs.entries()) {
    if (remainingCount <= counts[index]) {
      return lowerMs + (upperMs - lowerMs) * remainingCount / counts[index];
    }
    remainingCount -= counts[index];
    lowerMs = upperMs;
  }
  return lowerMs;
}

/** Returns each broker's bucket counts of one histogram since the oldest sample, or since its start if that is later. */
function listRecentCounts(name) {
  const [sample] = earlierSamples;
  return Object.entries(current.histograms)
    .filter(([brokerId, histograms]) => histograms[name] && (!sample || sample.histograms[brokerId]))
    .map(([brokerId, histograms]) => {
      const growth = histograms[name].map((count, index) => count - (sample?.histograms[brokerId][name]?.[index] ?? 0));
      return {brokerId, counts: growth.some((count) => count < 0) ? histograms[name] : growth};
    })
    .filter(({counts}) => counts.some((count) => count > 0));
}

function createLatencyRow(titles, brokers) {
  const counts = brokers[0].counts.map((_, index) => sumValues(brokers, (broker) => broker.counts[index]));
  const [p50Ms, p99Ms] = [0.5, 0.99].map((quantile) => estimateQuantile(counts, quantile));
  const [slowest] = brokers.map((broker) => ({...broker, p99Ms: estimateQuantile(broker.counts, 0.99)}))
    .sort((first, second) => second.p99Ms - first.p99Ms);
  const scaleLatency = (latencyMs) => Math.log(Math.max(1, latencyMs / current.bucketBoundsMs[0]));
  return createElement('tr', '', ...titles.map((title) => createCell(title)),
    ...[formatCount(sumValues(counts, (count) => count)), formatLatency(p50Ms), formatLatency(p99Ms)].map(createNumberCell),
    createCell(createBar([['remote', scaleLatency(p50Ms)], ['both', scaleLatency(p99Ms) - scaleLatency(p50Ms)]],
      scaleLatency(current.bucketBoundsMs.at(-1)))),
    createNumberCell(`${formatLatency(slowest.p99Ms)} on broker ${slowest.brokerId}`));
}

function renderLatencies() {
  const [sample] = earlierSamples;
  getElement('latency-period').textContent =
    sample ? `in the last ${formatDuration(current.timeMs - sample.timeMs)}` : 'since each broker started';
  const storeCalls = [...new Set(Object.values(current.histograms).flatMap(Object.keys))].sort()
    .map((name) => name.match(STORE_CALL_PATTERN))
    .filter(Boolean)
    .map(([name, operation]) => [name, ['Store', operation]]);
  updateChildren('latencies', [...Object.entries(HISTOGRAM_TITLES), ...storeCalls]
    .map(([name, titles]) => [titles, listRecentCounts(name)])
    .filter(([, brokers]) => brokers.length > 0)
    .map(([titles, brokers]) => createLatencyRow(titles, brokers)));
}

/** Returns the bar of a partition's offsets by tier. Without an answer from the leader, it shows only the remote ones. */
function createTierBar(partition) {
  const {logStartOffset, leaderReplica} = partition;
  const remoteEndOffset = Math.max(logStartOffset, partition.remoteEndOffset);
  const localStartOffset = Math.min(remoteEndOffset, Math.max(logStartOffset, leaderReplica?.localStartOffset ?? Infinity));
  const skippedCount = sumValues(partition.gaps, (gap) => Math.max(0, gap.endOffset - Math.max(gap.startOffset, logStartOffset)));
  const parts = [
    ['remote', Math.max(0, localStartOffset - logStartOffset - skippedCount)],
    ['both', remoteEndOffset - localStartOffset],
    ['local', Math.max(0, (leaderReplica?.highWatermark ?? 0) - remoteEndOffset)],
  ];
  return createBar(parts, sumValues(parts, ([, offsetCount]) => offsetCount));
}

function createPartitionRow({topicName, partition, rate}) {
  const leader = partition.leaderReplica;
  const replicas = partition.replicas.map((brokerId) =>
    createElement('span', partition.isr.includes(brokerId) ? '' : 'out-of-sync', brokerId));
  return createElement('tr', '',
    createPartitionNameCell(topicName, partition.index),
    createCell(createBadge(...HEALTH_BADGES[getHealth(partition)])),
    createNumberCell(partition.leaderId < 0 ? UNKNOWN : partition.leaderId),
    createElement('td', 'replicas', ...replicas),
    createNumberCell(formatOffsets(partition.logStartOffset, partition.remoteEndOffset)),
    createNumberCell(leader ? formatOffsets(leader.localStartOffset, leader.highWatermark) : UNKNOWN),
    createCell(createTierBar(partition)),
    createNumberCell(formatBytes(partition.remoteSizeBytes)),
    createNumberCell(leader ? formatBytes(leader.backlogBytes) : UNKNOWN),
    createNumberCell(rate === null ? UNKNOWN : formatCount(rate)));
}

/** Shows the busiest topics among the listed partitions. */
function renderTopics(entries) {
  const sumRates = (topicEntries) => sumValues(topicEntries, ({rate}) => rate);
  updateChildren('topics', [...Map.groupBy(entries, ({topicName}) => topicName)]
    .sort(([, first], [, second]) => sumRates(second) - sumRates(first))
    .slice(0, MAX_SUMMARY_ROW_COUNT)
    .map(([topicName, topicEntries]) => createElement('tr', '', createNameCell(topicName), ...[
      formatCount(topicEntries.length),
      formatCount(topicEntries.filter(({partition}) => getHealth(partition) !== 'HEALTHY').length),
      formatCount(sumRates(topicEntries)),
      formatBytes(sumValues(topicEntries, ({partition}) => partition.remoteSizeBytes)),
      formatBytes(sumValues(topicEntries, ({partition}) => partition.leaderReplica?.backlogBytes)),
    ].map(createNumberCell))));
}

function renderPartitions() {
  const filterText = getElement('filter').value.trim().toLowerCase();
  const onlyUnhealthy = getElement('only-unhealthy').checked;
  const matches = listPartitions((current?.cluster.topics ?? [])
    .filter((topic) => !topic.internal || getElement('show-internal').checked || onlyUnhealthy))
    .filter(({name, partition}) => name.toLowerCase().includes(filterText) && !(onlyUnhealthy && getHealth(partition) === 'HEALTHY'));
  renderTopics(matches);
  matches.sort(getElement('sort-by-rate').checked ? (first, second) => second.rate - first.rate
    : (first, second) => getSeverity(second.partition) - getSeverity(first.partition));
  const lastPageIndex = Math.max(0, Math.ceil(matches.length / PAGE_SIZE) - 1);
  pageIndex = Math.min(pageIndex, lastPageIndex);
  const startIndex = pageIndex * PAGE_SIZE;
  const rows = matches.slice(startIndex, startIndex + PAGE_SIZE).map(createPartitionRow);
  updateChildren('partitions', rows);
  getElement('page-range').textContent = rows.length === 0 ? 'No partitions to show'
    : `${formatCount(startIndex + 1)} to ${formatCount(startIndex + rows.length)} of ${formatCount(matches.length)}`;
  getElement('previous-page').disabled = pageIndex === 0;
  getElement('next-page').disabled = pageIndex === lastPageIndex;
}

async function fetchStatus() {
  // A URL with credentials cannot be the base of a fetch.
  const url = new URL('status.json', location.origin + location.pathname);
  const response = await fetch(url, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
  if (!response.ok) {
    throw new Error(`HTTP ${response.status}`);
  }
  const status = await response.json();
  if (current && status.timeMs !== current.timeMs) {
    const highWatermarks = new Map(listPartitions(current.cluster.topics)
      .map(({name, partition}) => [name, partition.leaderReplica?.highWatermark]));
    earlierSamples.push({timeMs: current.timeMs, brokers: current.cluster.brokers, histograms: current.histograms, highWatermarks});
    earlierSamples.splice(0, earlierSamples.length - RATE_SAMPLE_COUNT);
  }
  current = status;
}

function showHealth(text, severity, errorText = '') {
  Object.assign(getElement('health'), {textContent: text, className: `badge ${severity}`});
  Object.assign(getElement('error'), {textContent: errorText, hidden: !errorText});
  document.body.classList.toggle('stale', Boolean(errorText));
}

function showFailure(reason) {
  showHealth('Unknown', 'warning',
    `This broker does not answer (${reason}), so the page is out of date. Every other broker serves the same page.`);
}

async function refreshPage() {
  const staleTimer = setTimeout(() => showFailure(`no response for ${STALE_TIMEOUT_MS / 1000} s`), STALE_TIMEOUT_MS);
  try {
    if (!document.hidden || !current) {
      await fetchStatus();
      const availableHealth = current.cluster.slowdowns.length === 0 ? ['Healthy', 'good'] : ['Slow writes', 'warning'];
      showHealth(...(current.cluster.healthy ? availableHealth : ['Needs attention', 'critical']));
      renderSummary();
      updateChildren('brokers', current.cluster.brokers.map(createBrokerRow));
      renderLatencies();
      updateChildren('groups', current.cluster.groupLags.slice(0, MAX_SUMMARY_ROW_COUNT).map(createGroupRow));
      renderPartitions();
    }
  } catch (error) {
    showFailure(error.message);
  }
  clearTimeout(staleTimer);
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

function showPage(index) {
  pageIndex = index;
  renderPartitions();
}

for (const id of ['filter', 'only-unhealthy', 'show-internal', 'sort-by-rate']) {
  getElement(id).addEventListener('input', () => showPage(0));
}
getElement('previous-page').addEventListener('click', () => showPage(pageIndex - 1));
getElement('next-page').addEventListener('click', () => showPage(pageIndex + 1));
refreshPage();
