"""Drives confluent-kafka. ClientProgram.java describes the arguments, the input and the output."""

import sys

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaException, Producer, TopicPartition

TIMEOUT_SECONDS = 120

options = dict(argument.split("=", 1) for argument in sys.argv[2:])
topic = options["topic"]
connection_config = {name: value for name, value in options.items() if "." in name}


def produce_records():
    producer = Producer({**connection_config, "enable.idempotence": True, "compression.type": options["codec"]})
    errors = []
    for line in sys.stdin:
        timestamp, key, value = line.split()
        producer.produce(topic, value, key, timestamp=int(timestamp), on_delivery=lambda error, _: errors.append(error))
        producer.poll(0)
    pending_count = producer.flush(TIMEOUT_SECONDS)
    if pending_count or any(errors):
        sys.exit(f"pending_count={pending_count}, errors={[error for error in errors if error][:3]}")


def create_consumer(config):
    return Consumer({**connection_config, "check.crcs": True, **config})


def print_records(consumer):
    for _ in range(int(options["count"])):
        message = consumer.poll()
        if message.error():
            raise KafkaException(message.error())
        print(message.partition(), message.offset(), message.timestamp()[1], message.key().decode(),
              message.value().decode(), flush=True)


def consume_records():
    consumer = create_consumer({"group.id": "unused", "enable.auto.commit": False, "auto.offset.reset": "error"})
    indexes = consumer.list_topics(topic, TIMEOUT_SECONDS).topics[topic].partitions
    if "timestamp" in options:
        partitions = consumer.offsets_for_times(
            [TopicPartition(topic, index, int(options["timestamp"])) for index in indexes], TIMEOUT_SECONDS)
    else:
        partitions = [TopicPartition(topic, index, OFFSET_BEGINNING) for index in indexes]
    consumer.assign(partitions)
    print_records(consumer)
    consumer.close()


def consume_in_group():
    consumer = create_consumer(
        {"group.id": options["group"], "group.protocol": options["protocol"], "auto.offset.reset": "earliest"})
    consumer.subscribe([topic])
    print_records(consumer)
    consumer.close()


def consume_assigned_topics():
    consumer = create_consumer({"group.id": options["group"], "enable.auto.commit": False, "auto.offset.reset": "latest"})
    consumer.assign([TopicPartition(name, 0) for name in topic.split(",")])
    while True:
        message = consumer.poll()
        if message.error():
            print(message.error(), file=sys.stderr, flush=True)
        else:
            print(message.topic(), message.offset(), message.value().decode(), flush=True)
            if "added_topic" in options:
                consumer.incremental_assign([TopicPartition(options.pop("added_topic"), 0)])


COMMANDS = {"produce": produce_records, "consume": consume_records, "group": consume_in_group, "assign": consume_assigned_topics}
COMMANDS[sys.argv[1]]()
