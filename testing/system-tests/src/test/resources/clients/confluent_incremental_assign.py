"""Assigns two partitions in two calls at the end of stdin, and prints each step and each partition that delivers a record."""

import logging
import sys
import threading
import time

from confluent_kafka import Consumer, TopicPartition

offset_fetch_sent = threading.Event()


class OffsetFetchHandler(logging.Handler):
    def emit(self, record):
        if "Sent OffsetFetchRequest" in record.getMessage():
            offset_fetch_sent.set()


logger = logging.Logger("librdkafka")
logger.addHandler(OffsetFetchHandler())
bootstrap_servers, topic = sys.argv[1:]
consumer = Consumer(
    {"bootstrap.servers": bootstrap_servers, "group.id": topic, "enable.auto.commit": False, "debug": "protocol"},
    logger=logger,
)
consumer.commit(offsets=[TopicPartition(topic, index, 0) for index in (0, 1)], asynchronous=False)
print("connected", flush=True)
sys.stdin.read()
deadline = time.monotonic() + 300
# The assignment changes while the OffsetFetch of the first partition is in flight.
consumer.incremental_assign([TopicPartition(topic, 0)])
while not offset_fetch_sent.is_set() and time.monotonic() < deadline:
    consumer.poll(0.1)
consumer.incremental_assign([TopicPartition(topic, 1)])
print("assigned", flush=True)
while time.monotonic() < deadline:
    record = consumer.poll(1)
    if record is not None and not record.error():
        print("partition", record.partition(), flush=True)
