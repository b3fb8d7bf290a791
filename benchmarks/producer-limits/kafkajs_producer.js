// Produces for a minute. Arguments: SERVER TOPIC MAX_RATE RECORD_BYTES MESSAGES_PER_SEND CONCURRENT_SEND_COUNT.
const { setTimeout: sleep } = require("node:timers/promises");
const { Kafka, Partitioners, logLevel } = require("kafkajs");

const [server, topic, ...numbers] = process.argv.slice(2);
const [maxRate, recordBytes, messagesPerSend, concurrentSendCount] = numbers.map(Number);
const producer = new Kafka({ brokers: [server], logLevel: logLevel.ERROR }).producer({
  createPartitioner: Partitioners.DefaultPartitioner,
});
const messages = Array(messagesPerSend).fill({ value: Buffer.alloc(recordBytes, "x") });
const startMs = Date.now();
let sentCount = 0;

async function sendMessages() {
  while (Date.now() - startMs < 60_000) {
    const delayMs = startMs + (sentCount * 1000) / maxRate - Date.now();
    sentCount += messagesPerSend;
    if (delayMs > 0) {
      await sleep(delayMs);
    }
    await producer.send({ topic, messages });
  }
}

producer
  .connect()
  .then(() => Promise.all(Array.from({ length: concurrentSendCount }, sendMessages)))
  .then(() => producer.disconnect());
