package relay

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"time"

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
	client *kgo.Client
	topic  string
	log    *slog.Logger
}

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
	options := []kgo.Opt{kgo.SeedBrokers(c.Brokers...), kgo.DefaultProduceTopic(c.Topic), kgo.ClientID("cellgate-relay"), kgo.WithLogger(kafkaLog{log})}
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
	return &Kafka{client, c.Topic, log}, nil
}

// Close closes its connections.
func (k *Kafka) Close() { k.client.Close() }

// Deliver implements Sink.
func (k *Kafka) Deliver(ctx context.Context, messages []Message) error {
	records := make([]*kgo.Record, len(messages))
	for i, m := range messages {
		records[i] = &kgo.Record{Key: []byte(m.Key), Value: m.JSON, Headers: []kgo.RecordHeader{{Key: "id", Value: []byte(m.ID)}}}
	}
	// Records that may have arrived outlast their context, and end only with the client.
	produced := make(chan error, 1)
	go func() { produced <- k.client.ProduceSync(ctx, records...).FirstErr() }()
	for {
		select {
		case err := <-produced:
			if err != nil {
				return fmt.Errorf("produce to the topic %s: %w", k.topic, err)
			}
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(complainEvery):
			k.log.Warn("Kafka has not taken some events, and later ones wait")
		}
	}
}

// kafkaLog passes on the library's warnings, which say why a broker cannot be reached.
type kafkaLog struct{ log *slog.Logger }

func (kafkaLog) Level() kgo.LogLevel                              { return kgo.LogLevelWarn }
func (l kafkaLog) Log(_ kgo.LogLevel, text string, fields ...any) { l.log.Warn(text, fields...) }
