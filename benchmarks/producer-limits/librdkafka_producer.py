"""Produces for a minute. Arguments: SERVER TOPIC MAX_RATE RECORD_BYTES [SETTING=VALUE...]."""
import sys
import time

from confluent_kafka import Producer

server, topic, max_rate, record_bytes, *settings = sys.argv[1:]
producer = Producer({"bootstrap.servers": server, **dict(setting.split("=", 1) for setting in settings)})
value = b"x" * int(record_bytes)
start_time = time.monotonic()
sent_count = 0
while (elapsed_seconds := time.monotonic() - start_time) < 60:
    try:
        while sent_count < elapsed_seconds * int(max_rate):
            producer.produce(topic, value)
            sent_count += 1
    except BufferError:
        pass
    producer.poll(0.001)
