// Produces for a minute. Arguments: SERVER TOPIC MAX_RATE RECORD_BYTES sync|async [MAX_MESSAGE_BYTES].
package main

import (
	"bytes"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/Shopify/sarama"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	maxRate := requireValue(strconv.Atoi(os.Args[3]))
	value := sarama.ByteEncoder(bytes.Repeat([]byte("x"), requireValue(strconv.Atoi(os.Args[4]))))
	config := sarama.NewConfig()
	config.Version = sarama.V2_2_0_0
	config.Producer.RequiredAcks = sarama.WaitForAll
	// As in SyncProducer, a synchronous send waits for its entry in Successes.
	config.Producer.Return.Successes = os.Args[5] == "sync"
	if len(os.Args) > 6 {
		config.Producer.MaxMessageBytes = requireValue(strconv.Atoi(os.Args[6]))
	}
	producer := requireValue(sarama.NewAsyncProducer([]string{os.Args[1]}, config))
	go func() { log.Fatal(<-producer.Errors()) }()
	startTime := time.Now()
	for sentCount := 0; time.Since(startTime) < time.Minute; sentCount++ {
		time.Sleep(time.Duration(sentCount)*time.Second/time.Duration(maxRate) - time.Since(startTime))
		producer.Input() <- &sarama.ProducerMessage{Topic: os.Args[2], Value: value}
		if config.Producer.Return.Successes {
			<-producer.Successes()
		}
	}
}
