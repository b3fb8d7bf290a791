"""Drives kafka-python. ClientProgram.java describes the arguments, the input and the output."""

import itertools
import sys

from kafka import KafkaConsumer, KafkaProducer, TopicPartition

CONFIG_NAMES = {
    "bootstrap.servers": "bootstrap_servers",
    "security.protocol": "security_protocol",
    "ssl.ca.location": "ssl_cafile",
    "sasl.mechanism": "sasl_mechanism",
    "sasl.username": "sasl_plain_username",
    "sasl.password": "sasl_plain_password",
}

options = dict(argument.split("=", 1) for argument in sys.argv[2:])
topic = options["topic"]
connection_config = {CONFIG_NAMES[name]: value for name, value in options.items() if "." in name}
# The default of 2 s for the version probe is too short on a loaded machine.
connection_config["api_version_auto_timeout_ms"] = 60_000


def produce_records():
    producer = KafkaProducer(
        **connection_config,
        acks="all",
        retries=1000,
        max_in_flight_requests_per_connection=1,
        compression_type=None if options["codec"] == "none" else options["codec"])
    futures = []
    for line in sys.stdin.buffer:
        timestamp, key, value = line.split()
        futures.append(producer.send(topic, value, key, timestamp_ms=int(timestamp)))
    for future in futures:
        future.get()
    producer.close()


def print_records(consumer):
    for record in itertools.islice(consumer, int(options["count"])):
        print(record.partition, record.offset, record.timestamp, record.key.decode(), record.value.decode(), flush=True)


def consume_records():
    consumer = KafkaConsumer(**connection_config, auto_offset_reset="none")
    partitions = [TopicPartition(topic, index) for index in consumer.partitions_for_topic(topic)]
    consumer.assign(partitions)
    if "timestamp" in options:
        for partition, found in consumer.offsets_for_times(dict.fromkeys(partitions, int(options["timestamp"]))).items():
            consumer.seek(partition, found.offset)
    else:
        consumer.seek_to_beginning()
    print_records(consumer)
    consumer.close()


def consume_in_group():
    consumer = KafkaConsumer(topic, **connection_config, group_id=options["group"], auto_offset_reset="earliest")
    print_records(consumer)
    consumer.close()


{"produce": produce_records, "consume": consume_records, "group": consume_in_group}[sys.argv[1]]()
