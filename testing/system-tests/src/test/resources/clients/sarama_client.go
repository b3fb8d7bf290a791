// Drives Sarama. ClientProgram.java describes the arguments, the input and the output.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/Shopify/sarama"
)

var options = map[string]string{}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func requireValue[T any](value T, err error) T {
	exitOnError(err)
	return value
}

func parseNumber(text string) int64 {
	return requireValue(strconv.ParseInt(text, 10, 64))
}

func createClient() sarama.Client {
	config := sarama.NewConfig()
	config.Version = sarama.V2_2_0_0
	if caFile, found := options["ssl.ca.location"]; found {
		config.Net.TLS.Enable = true
		config.Net.TLS.Config = &tls.Config{RootCAs: x509.NewCertPool()}
		config.Net.TLS.Config.RootCAs.AppendCertsFromPEM(requireValue(os.ReadFile(caFile)))
	}
	if mechanism, found := options["sasl.mechanism"]; found {
		config.Net.SASL.Enable = true
		config.Net.SASL.Mechanism = sarama.SASLMechanism(mechanism)
		config.Net.SASL.User = options["sasl.username"]
		config.Net.SASL.Password = options["sasl.password"]
	}
	config.Net.MaxOpenRequests = 1
	config.Producer.Idempotent = true
	// After a lost connection, this release regroups unacknowledged records into new batches. If the old batch was
	// committed, the new one overlaps its sequence numbers and is refused. A batch of one record cannot be regrouped.
	if options["failover"] == "true" {
		config.Producer.Flush.MaxMessages = 1
	}
	config.Producer.RequiredAcks = sarama.WaitForAll
	config.Producer.Retry.Max = 1000
	config.Producer.Compression = map[string]sarama.CompressionCodec{
		"gzip": sarama.CompressionGZIP, "snappy": sarama.CompressionSnappy, "lz4": sarama.CompressionLZ4,
	}[options["codec"]]
	config.Consumer.Offsets.Initial = sarama.OffsetOldest
	// Without a retention, this release sends OffsetCommit version 1, which Kafka 4 has removed too.
	config.Consumer.Offsets.Retention = 7 * 24 * time.Hour
	return requireValue(sarama.NewClient(strings.Split(options["bootstrap.servers"], ","), config))
}

func produceRecords(client sarama.Client) {
	producer := requireValue(sarama.NewAsyncProducerFromClient(client))
	go func() {
		for scanner := bufio.NewScanner(os.Stdin); scanner.Scan(); {
			fields := strings.Fields(scanner.Text())
			producer.Input() <- &sarama.ProducerMessage{
				Topic:     options["topic"],
				Timestamp: time.UnixMilli(parseNumber(fields[0])),
				Key:       sarama.StringEncoder(fields[1]),
				Value:     sarama.StringEncoder(fields[2]),
			}
		}
		producer.AsyncClose()
	}()
	for failure := range producer.Errors() {
		log.Fatal(failure)
	}
}

func printRecord(message *sarama.ConsumerMessage) {
	fmt.Println(message.Partition, message.Offset, message.Timestamp.UnixMilli(), string(message.Key), string(message.Value))
}

func consumeRecords(client sarama.Client) {
	topic := options["topic"]
	consumer := requireValue(sarama.NewConsumerFromClient(client))
	var remainingRecords sync.WaitGroup
	remainingRecords.Add(int(parseNumber(options["count"])))
	for _, partition := range requireValue(client.Partitions(topic)) {
		offset := sarama.OffsetOldest
		if timestamp, found := options["timestamp"]; found {
			offset = requireValue(client.GetOffset(topic, partition, parseNumber(timestamp)))
		}
		messages := requireValue(consumer.ConsumePartition(topic, partition, offset)).Messages()
		go func() {
			for message := range messages {
				printRecord(message)
				remainingRecords.Done()
			}
		}()
	}
	remainingRecords.Wait()
}

type groupHandler struct {
	remainingCount int64
	cancel         context.CancelFunc
}

func (*groupHandler) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (*groupHandler) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (handler *groupHandler) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for message := range claim.Messages() {
		printRecord(message)
		session.MarkMessage(message, "")
		if atomic.AddInt64(&handler.remainingCount, -1) == 0 {
			handler.cancel()
		}
	}
	return nil
}

func consumeInGroup(client sarama.Client) {
	group := requireValue(sarama.NewConsumerGroupFromClient(options["group"], client))
	groupContext, cancel := context.WithCancel(context.Background())
	handler := &groupHandler{parseNumber(options["count"]), cancel}
	// Consume returns at each rebalance and after each coordinator failure; the application has to call it again.
	for groupContext.Err() == nil {
		if err := group.Consume(groupContext, []string{options["topic"]}, handler); err != nil {
			log.Print(err)
			time.Sleep(200 * time.Millisecond)
		}
	}
	exitOnError(group.Close())
}

func main() {
	sarama.Logger = log.Default()
	for _, argument := range os.Args[2:] {
		name, value, _ := strings.Cut(argument, "=")
		options[name] = value
	}
	commands := map[string]func(sarama.Client){"produce": produceRecords, "consume": consumeRecords, "group": consumeInGroup}
	commands[os.Args[1]](createClient())
}
