"""Assigns two partitions in two calls at the end of stdin, and prints each step and each partition that delivers a record."""

import sys
import time

from confluent_kafka import Consumer, TopicPartition

bootstrap_servers, topic = sys.argv[1:]
consumer = Consumer({"bootstrap.servers": bootstrap_servers, "group.id": topic, "enable.auto.commit": False})
consumer.commit(offsets=[TopicPartition(topic, index, 0) for index in (0, 1)], asynchronous=False)
print("connected", flush=True)
sys.stdin.read()
for index in (0, 1):
    consumer.incremental_assign([TopicPartition(topic, index)])
    time.sleep(0.5)
print("assigned", flush=True)
deadline = time.monotonic() + 300
while time.monotonic() < deadline:
    record = consumer.poll(1)
    if record is not None and not record.error():
        print("partition", record.partition(), flush=True)
