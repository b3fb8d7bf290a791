"""Commits offset 1 in a transaction, and offset 2 once a broker has left the metadata. Arguments: BOOTSTRAP_SERVERS NAME [SOFTWARE_NAME]."""

import os
import sys
import time

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

bootstrap_servers, name = sys.argv[1:3]
group_metadata = Consumer({"bootstrap.servers": bootstrap_servers, "group.id": name}).consumer_group_metadata()
settings = {"bootstrap.servers": bootstrap_servers, "transactional.id": name + "-writer"}
if len(sys.argv) > 3:
    settings["client.software.name"] = sys.argv[3]
producer = Producer(settings)


def commit_offset(offset):
    producer.begin_transaction()
    producer.send_offsets_to_transaction([TopicPartition(name, 0, offset)], group_metadata)
    producer.commit_transaction()


def count_brokers():
    try:
        return len(producer.list_topics(timeout=2).brokers)
    except KafkaException:
        return None


producer.init_transactions()
commit_offset(1)
while count_brokers() != 2:
    time.sleep(0.2)
# Lets the remaining connections settle, since a change of any one of them would hide the defect.
time.sleep(3)
commit_offset(2)
os._exit(0)
