package relay

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"
)

// KafkaConfig says where to produce.
type KafkaConfig struct {
	Brokers []string
	Topic   string
	// TLS is nil for plain connections.
	TLS *tls.Config
	// SASL is empty, plain, scram-sha-256 or scram-sha-512.
	SASL, User, Password string
}

// Kafka produces each event as a record, with the message's Key, and its ID in the header "id". The library's producer
// is idempotent, waits for all in-sync replicas, and chooses partitions as Kafka's own does.
type Kafka struct {
	options []kgo.Opt
	client  *kgo.Client
	topic   string
	log     *slog.Logger
	// most is how many records are sent together. It falls until their batches are within the topic's limit.
	most int
	// proven says that the topic has taken a record, and loaded that it has from this client.
	proven, loaded bool
}

// mostRecords is within what the library buffers.
const mostRecords = 10_000

var topicSyntax = regexp.MustCompile(`^[a-zA-Z0-9._-]{1,249}$`)

// NewKafka makes no connection.
func NewKafka(c KafkaConfig, log *slog.Logger) (*Kafka, error) {
	switch {
	case slices.Contains(c.Brokers, ""):
		return nil, errors.New("the brokers must be like HOST:9092,HOST:9092")
	case !topicSyntax.MatchString(c.Topic):
		return nil, errors.New("the topic must be up to 249 letters, digits, dots, dashes and underscores")
	case c.SASL != "" && (c.User == "" || c.Password == ""):
		return nil, errors.New("SASL needs a user and a password")
	}
	options := []kgo.Opt{kgo.SeedBrokers(c.Brokers...), kgo.DefaultProduceTopic(c.Topic), kgo.ClientID("cellgate-relay"), kgo.WithLogger(kafkaLog{log}), kgo.ManualFlushing()}
	if c.TLS != nil {
		options = append(options, kgo.DialTLSConfig(c.TLS))
	}
	switch auth := (scram.Auth{User: c.User, Pass: c.Password}); c.SASL {
	case "":
	case "plain":
		options = append(options, kgo.SASL(plain.Auth{User: c.User, Pass: c.Password}.AsMechanism()))
	case "scram-sha-256":
		options = append(options, kgo.SASL(auth.AsSha256Mechanism()))
	case "scram-sha-512":
		options = append(options, kgo.SASL(auth.AsSha512Mechanism()))
	default:
		return nil, errors.New("SASL is plain, scram-sha-256 or scram-sha-512")
	}
	client, err := kgo.NewClient(options...)
	if err != nil {
		return nil, fmt.Errorf("the brokers: %w", err)
	}
	return &Kafka{options: options, client: client, topic: c.Topic, log: log, most: mostRecords}, nil
}

// Close closes its connections.
func (k *Kafka) Close() { k.client.Close() }

// Deliver implements Sink.
func (k *Kafka) Deliver(ctx context.Context, messages []Message) error {
	for pause := new(backoff); len(messages) > 0; {
		n := min(len(messages), k.most)
		if !k.loaded { // The library would otherwise be sending the first records while it sorts the rest into partitions.
			n = 1
		}
		failed, err := k.produce(ctx, messages[:n])
		messages = slices.Concat(failed, messages[n:])
		switch {
		case err == nil:
			k.proven, k.loaded = true, true
		case ctx.Err() != nil:
			return ctx.Err()
		case n > 1 && (errors.Is(err, kerr.MessageTooLarge) || errors.Is(err, kerr.RecordListTooLarge)):
			k.most = n / 2 // The limit is on a batch, which Kafka's own producer also splits.
		case !k.mayPass(err):
			return fmt.Errorf("produce to the topic %s: %w", k.topic, err)
		default:
			k.log.Warn("Kafka has refused some events, which will be sent again", "error", err)
			pause.sleep(ctx, 0)
			if err := k.renew(); err != nil {
				return err
			}
		}
	}
	return nil
}

// mayPass reports whether an error is worth another try. A topic that has never been seen is taken for a wrong name.
func (k *Kafka) mayPass(err error) bool {
	refusal, fromBroker := errors.AsType[*kerr.Error](err)
	if !fromBroker || errors.Is(err, kerr.UnknownTopicOrPartition) {
		return k.proven
	}
	return refusal.Retriable || errors.Is(err, kerr.UnknownServerError)
}

// renew replaces the client, which may hold on to a topic that has since been made anew.
func (k *Kafka) renew() error {
	client, err := kgo.NewClient(k.options...)
	if err == nil {
		k.client.Close()
		k.client, k.loaded = client, false
	}
	return err
}

// produce returns the messages that were not taken, and the first one's error. All are buffered before any is sent, and the
// library fails the rest of a partition's buffer with a batch. So none is taken after an earlier one of its account has failed.
func (k *Kafka) produce(ctx context.Context, messages []Message) (failed []Message, first error) {
	results := make([]error, len(messages))
	var answered sync.WaitGroup
	answered.Add(len(messages))
	for i, m := range messages {
		record := &kgo.Record{Key: []byte(m.Key), Value: m.JSON, Headers: []kgo.RecordHeader{{Key: "id", Value: []byte(m.ID)}}}
		k.client.Produce(ctx, record, func(_ *kgo.Record, err error) {
			results[i] = err
			answered.Done()
		})
	}
	if err := k.flush(ctx); err != nil {
		return messages, err // Records that may have arrived outlast their context, and end only with the client.
	}
	answered.Wait()
	for i, err := range results {
		if err != nil {
			failed, first = append(failed, messages[i]), cmp.Or(first, err)
		}
	}
	return failed, first
}

// flush fails only if ctx ends.
func (k *Kafka) flush(ctx context.Context) error {
	for {
		patient, cancel := context.WithTimeout(ctx, complainEvery)
		err := k.client.Flush(patient)
		cancel()
		if err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		k.log.Warn("Kafka has not taken some events, and later ones wait")
	}
}

// kafkaLog passes on the library's warnings, which say why a broker cannot be reached.
type kafkaLog struct{ log *slog.Logger }

func (kafkaLog) Level() kgo.LogLevel                              { return kgo.LogLevelWarn }
func (l kafkaLog) Log(_ kgo.LogLevel, text string, fields ...any) { l.log.Warn(text, fields...) }
