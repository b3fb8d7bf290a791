// Drives kafkajs. ClientProgram.java describes the arguments, the input and the output.
const { randomUUID } = require('node:crypto');
const { readFileSync } = require('node:fs');
const { createInterface } = require('node:readline');
const { CompressionTypes, Kafka, logLevel } = require('kafkajs');

const [command, ...optionArguments] = process.argv.slice(2);
const options = Object.fromEntries(optionArguments.map((argument) => argument.split(/=(.*)/s, 2)));
const { topic } = options;

const kafka = new Kafka({
  brokers: options['bootstrap.servers'].split(','),
  ssl: options['ssl.ca.location'] && { ca: readFileSync(options['ssl.ca.location']) },
  sasl: options['sasl.mechanism'] && {
    mechanism: options['sasl.mechanism'].toLowerCase(),
    username: options['sasl.username'],
    password: options['sasl.password'],
  },
  connectionTimeout: 30_000,
  retry: { retries: 30, maxRetryTime: 2000 },
  logLevel: logLevel.WARN,
  logCreator: () => (entry) => console.error(JSON.stringify(entry.log)),
});

async function produceRecords() {
  const producer = kafka.producer({ idempotent: true, maxInFlightRequests: 1 });
  await producer.connect();
  const compression = { none: CompressionTypes.None, gzip: CompressionTypes.GZIP }[options.codec];
  // kafkajs does not batch by itself. Each request carries the records that arrived during the previous one.
  const pendingMessages = [];
  const sendPendingMessages = () =>
    pendingMessages.length && producer.send({ topic, compression, messages: pendingMessages.splice(0) });
  let lastSend = Promise.resolve();
  for await (const line of createInterface({ input: process.stdin })) {
    const [timestamp, key, value] = line.split(' ');
    pendingMessages.push({ timestamp: Number(timestamp), key, value });
    lastSend = lastSend.then(sendPendingMessages);
  }
  await lastSend;
  await producer.disconnect();
}

// Each line is one send() with a record for each of two partitions. Prints a line for each Produce response too.
async function sendToBothPartitions() {
  const producer = kafka.producer();
  producer.on(producer.events.REQUEST, ({ payload }) => payload.apiName === 'Produce' && console.log('response'));
  await producer.connect();
  for await (const value of createInterface({ input: process.stdin })) {
    await producer.send({ topic, messages: [0, 1].map((partition) => ({ partition, value })) });
    console.log('resolved');
  }
  await producer.disconnect();
}

async function printRecords(groupId, autoCommit, startOffsets) {
  // After losing its coordinator, kafkajs joins as a new member and waits for the session timeout of the old one.
  const readUncommitted = options['isolation.level'] === 'read_uncommitted';
  const consumer = kafka.consumer({ groupId, maxWaitTimeInMs: 200, sessionTimeout: 10_000, rackId: options.rack, readUncommitted });
  await consumer.connect();
  await consumer.subscribe({ topic, fromBeginning: true });
  let remainingCount = Number(options.count);
  await new Promise((resolve, reject) => {
    consumer.on(consumer.events.CRASH, ({ payload }) => payload.restart || reject(payload.error));
    const eachMessage = async ({ partition, message }) => {
      console.log(`${partition} ${message.offset} ${message.timestamp} ${message.key} ${message.value}`);
      if (--remainingCount === 0) resolve();
    };
    consumer.run({ autoCommit, eachMessage }).catch(reject);
    startOffsets.forEach(({ partition, offset }) => consumer.seek({ topic, partition, offset }));
  });
  await consumer.disconnect();
  // After a crash of the only broker, something in kafkajs keeps the event loop running.
  process.exit(0);
}

// kafkajs has no consumer without a group, so this uses a new group and commits nothing.
async function consumeRecords() {
  let startOffsets = [];
  if (options.timestamp) {
    const admin = kafka.admin();
    await admin.connect();
    startOffsets = await admin.fetchTopicOffsetsByTimestamp(topic, Number(options.timestamp));
    await admin.disconnect();
  }
  await printRecords(randomUUID(), false, startOffsets);
}

const consumeInGroup = () => printRecords(options.group, true, []);

({ produce: produceRecords, consume: consumeRecords, group: consumeInGroup, send: sendToBothPartitions })[command]();
