"""Drives confluent-kafka on partition 0 of a topic, with one key:value record per line.

Usage: confluent_client.py produce BOOTSTRAP_SERVERS TOPIC CODEC
       confluent_client.py consume BOOTSTRAP_SERVERS TOPIC
"""

import sys

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, KafkaException, Producer, TopicPartition

TIMEOUT_SECONDS = 120


def produce_records(bootstrap_servers, topic, codec):
    producer = Producer({"bootstrap.servers": bootstrap_servers, "enable.idempotence": True, "compression.type": codec})
    errors = []
    for line in sys.stdin:
        key, value = line.rstrip("\n").split(":", 1)
        producer.produce(topic, value, key, partition=0, on_delivery=lambda error, _: errors.append(error))
    pending_count = producer.flush(TIMEOUT_SECONDS)
    if pending_count or any(errors):
        sys.exit(f"pending_count={pending_count}, errors={[error for error in errors if error][:3]}")


def consume_records(bootstrap_servers, topic):
    consumer = Consumer({
        "bootstrap.servers": bootstrap_servers,
        "group.id": "unused",
        "enable.auto.commit": False,
        "auto.offset.reset": "error",
        "enable.partition.eof": True,
        "check.crcs": True,
    })
    consumer.assign([TopicPartition(topic, 0, OFFSET_BEGINNING)])
    while (message := consumer.poll(TIMEOUT_SECONDS)) is not None:
        if message.error() is None:
            print(f"{message.key().decode()}:{message.value().decode()}")
        elif message.error().code() == KafkaError._PARTITION_EOF:
            consumer.close()
            return
        else:
            raise KafkaException(message.error())
    sys.exit(f"No record arrived within {TIMEOUT_SECONDS} s")


{"produce": produce_records, "consume": consume_records}[sys.argv[1]](*sys.argv[2:])
