"""Runs transactions with confluent-kafka. TransactionalJavaClient.java describes the arguments and the output."""

import os
import select
import sys
from concurrent import futures

from confluent_kafka import Consumer, Producer, TopicPartition

SEND_OFFSETS_TIMEOUT_SECONDS = 20
# Two for each of the three kills and the full stop, whose outage alone can exceed the timeout.
MAX_REPLACEMENT_COUNT = 8

bootstrap_servers, name = sys.argv[1:]
consumer = Consumer({"bootstrap.servers": bootstrap_servers, "group.id": name})
# A replaced producer stays referenced, because its destructor would wait for its pending request.
producers = []
executor = futures.ThreadPoolExecutor(MAX_REPLACEMENT_COUNT + 1)


def start_producer():
    producers.append(Producer({"bootstrap.servers": bootstrap_servers, "transactional.id": name}))
    producers[-1].init_transactions()
    return producers[-1]


producer = start_producer()
number = 0
while not select.select([sys.stdin], [], [], 0)[0]:
    producer.begin_transaction()
    for partition in range(3):
        producer.produce(name, f"{number}-{partition}", partition=partition)
    sending = executor.submit(
        producer.send_offsets_to_transaction, [TopicPartition(name, 0, number)], consumer.consumer_group_metadata()
    )
    try:
        sending.result(SEND_OFFSETS_TIMEOUT_SECONDS)
    except futures.TimeoutError:
        # librdkafka 2.14 waits for a cached group coordinator that has left the metadata, and ignores the call's timeout:
        # https://github.com/confluentinc/librdkafka/issues/5511. A new producer aborts the transaction.
        if len(producers) > MAX_REPLACEMENT_COUNT:
            raise
        print(f"Replacing the producer in transaction number={number}", file=sys.stderr)
        producer = start_producer()
        continue
    producer.flush()
    if number % 3 == 2:
        producer.abort_transaction()
    else:
        producer.commit_transaction()
    number += 1
print(number, flush=True)
os._exit(0)
