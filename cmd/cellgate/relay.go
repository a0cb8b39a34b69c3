package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/command"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/event"
	"github.com/ferrowise/cellgate/internal/relay"
	"github.com/ferrowise/cellgate/internal/sys/textfile"
)

const (
	secretVariable                   = "CELLGATE_WEBHOOK_SECRET"
	userVariable, passwordVariable   = "CELLGATE_KAFKA_USER", "CELLGATE_KAFKA_PASSWORD"
	maxParallelPosts, kafkaPageLimit = 1024, 10_000
)

// relayRun is one run of `relay`.
type relayRun struct {
	relay.Relay
	cluster                      *command.Target
	token, after                 string
	webhook, secretFile, brokers string
	parallel                     int
	kafka                        relay.KafkaConfig
	kafkaTLS                     bool
}

func relayCommand() *cobra.Command {
	r := new(relayRun)
	cmd := &cobra.Command{
		Use:   "relay --cursor FILE --webhook URL | --kafka BROKERS --topic NAME",
		Short: "Pass events on to a webhook or to Kafka",
		Long: `Pass events on to a webhook or to Kafka, until interrupted.

Each is sent at least once, and an account's in order. It waits out a cluster or a
receiver that is down, and goes on from its cursor file when it is run again.

A webhook gets one POST for each event, signed as Standard Webhooks lays down. The secret
comes from --secret-file or ` + secretVariable + `. With several, each signs.

Kafka's records are keyed by account. The topic must exist. SASL takes its user and
password from ` + userVariable + ` and ` + passwordVariable + `.`,
		Example: `  cellgate relay --config cluster.yaml --cursor hook.cursor --after now --webhook https://example.com/hook --secret-file hook.secret
  cellgate relay --config cluster.yaml --cursor kafka.cursor --kafka kafka-1:9092,kafka-2:9092 --topic ledger`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return r.run(cmd) },
	}
	r.cluster = command.AddTarget(cmd)
	flags := cmd.Flags()
	flags.StringVar(&r.CursorFile, "cursor", "", "keep the place in this `file`")
	flags.StringVar(&r.after, "after", string(client.Start), "where to begin if there is no such file: start, now or a `cursor`")
	flags.StringVar(&r.Query.Cells, "cells", "", "pass on only these `cells`, such as 0-31,40")
	flags.StringVar(&r.token, "token", string(config.WalletToken), "the `name` of the token to read with, which needs the scope events")
	flags.StringVar(&r.webhook, "webhook", "", "post to this `URL`")
	flags.StringVar(&r.secretFile, "secret-file", "", "the `file` with the webhook's secret")
	flags.IntVar(&r.parallel, "parallel", 32, "the most posts under way at once")
	flags.StringVar(&r.brokers, "kafka", "", "produce to these `brokers`")
	flags.StringVar(&r.kafka.Topic, "topic", "", "the `name` of Kafka's topic")
	flags.BoolVar(&r.kafkaTLS, "kafka-tls", false, "reach Kafka over TLS, trusting the system's authorities or SSL_CERT_FILE")
	flags.StringVar(&r.kafka.SASL, "kafka-sasl", "", "the `mechanism`: plain, scram-sha-256 or scram-sha-512")
	return cmd
}

// check says what is wrong with the flags.
func (r *relayRun) check(given func(flag string) bool) error {
	switch {
	case r.CursorFile == "":
		return errors.New("--cursor must name the file that keeps the place")
	case (r.webhook == "") == (r.brokers == ""):
		return errors.New("give either --webhook URL, or --kafka BROKERS and --topic NAME")
	case r.webhook != "" && (given("topic") || given("kafka-tls") || given("kafka-sasl")):
		return errors.New("--topic, --kafka-tls and --kafka-sasl go with --kafka")
	case r.brokers != "" && (given("secret-file") || given("parallel")):
		return errors.New("--secret-file and --parallel go with --webhook")
	case r.webhook != "" && r.secretFile == "" && os.Getenv(secretVariable) == "":
		return errors.New("a webhook needs a secret, in --secret-file FILE or " + secretVariable + "; to make one: echo whsec_$(openssl rand -base64 32)")
	case r.parallel < 1 || r.parallel > maxParallelPosts:
		return fmt.Errorf("--parallel must be from 1 to %d", maxParallelPosts)
	}
	if _, err := event.ParseCells(r.Query.Cells); err != nil && given("cells") {
		return fmt.Errorf("--cells: %w", err)
	}
	r.Query.After = client.Cursor(r.after)
	if _, err := event.ParseCursor(r.after); err != nil && r.Query.After != client.Start && r.Query.After != client.Now {
		return fmt.Errorf("--after: %w", err)
	}
	return nil
}

func (r *relayRun) run(cmd *cobra.Command) error {
	if err := r.check(cmd.Flags().Changed); err != nil {
		return command.Usage(err)
	}
	r.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	sink, err := r.openSink()
	if err != nil {
		return err
	}
	defer sink.Close()
	r.Sink = sink
	r.Client, err = r.connect()
	if err != nil {
		return err
	}
	defer r.Client.Close()
	return r.Run(cmd.Context())
}

func (r *relayRun) openSink() (sink interface {
	relay.Sink
	Close()
}, err error) {
	secrets := []byte(os.Getenv(secretVariable))
	if r.secretFile != "" {
		secrets, err = textfile.Read(r.secretFile)
		if err != nil {
			return nil, err
		}
	}
	if r.webhook != "" {
		sink, err = relay.NewWebhook(r.webhook, string(secrets), r.parallel, r.Log)
	} else {
		r.kafka.Brokers, r.kafka.User, r.kafka.Password = strings.Split(r.brokers, ","), os.Getenv(userVariable), os.Getenv(passwordVariable)
		if r.kafkaTLS {
			r.kafka.TLS = &tls.Config{MinVersion: tls.VersionTLS12}
		}
		r.Query.Limit = kafkaPageLimit
		sink, err = relay.NewKafka(r.kafka, r.Log)
	}
	if err != nil {
		return nil, command.Usage(err)
	}
	return sink, nil
}

func (r *relayRun) connect() (*client.Client, error) {
	cfg, err := r.cluster.Load()
	if err != nil {
		return nil, err
	} else if !cfg.HasToken(config.TokenKind(r.token)) {
		return nil, command.Usage(fmt.Errorf("the cluster has no token %q", r.token))
	}
	var c client.Config
	for _, gateway := range cfg.Gateways() {
		c.Gateways = append(c.Gateways, cfg.URL(gateway))
	}
	rand.Shuffle(len(c.Gateways), func(i, j int) { c.Gateways[i], c.Gateways[j] = c.Gateways[j], c.Gateways[i] })
	c.Token, err = cfg.Token(config.TokenKind(r.token))
	if err == nil {
		c.TLS, err = cfg.ClientTLS(cell.RoleGateway)
	}
	if err != nil {
		return nil, err
	}
	return client.New(c)
}
