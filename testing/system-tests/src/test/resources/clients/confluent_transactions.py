"""Runs transactions with confluent-kafka. TransactionalJavaClient.java describes the arguments and the output."""

import select
import sys

from confluent_kafka import Consumer, Producer, TopicPartition

bootstrap_servers, name = sys.argv[1:]
producer = Producer({"bootstrap.servers": bootstrap_servers, "transactional.id": name})
consumer = Consumer({"bootstrap.servers": bootstrap_servers, "group.id": name})
producer.init_transactions()
number = 0
while not select.select([sys.stdin], [], [], 0)[0]:
    producer.begin_transaction()
    for partition in range(3):
        producer.produce(name, f"{number}-{partition}", partition=partition)
    producer.send_offsets_to_transaction([TopicPartition(name, 0, number)], consumer.consumer_group_metadata())
    producer.flush()
    if number % 3 == 2:
        producer.abort_transaction()
    else:
        producer.commit_transaction()
    number += 1
consumer.close()
print(number)
