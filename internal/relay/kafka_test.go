package relay

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// topic is one at a fake broker, with a sink that produces to it.
type topic struct {
	*kfake.Cluster
	sink *Kafka
	sent []Message
}

func newTopic(t *testing.T, options ...kfake.Opt) *topic {
	broker := must(kfake.NewCluster(append(options, kfake.NumBrokers(1), kfake.SeedTopics(2, "ledger"))...))
	t.Cleanup(broker.Close)
	sink := must(NewKafka(KafkaConfig{Brokers: broker.ListenAddrs(), Topic: "ledger"}, quiet))
	// The library otherwise takes 5 s between its tries at an unknown topic.
	sink.options = append(sink.options, kgo.MetadataMinAge(10*time.Millisecond), kgo.RetryBackoffFn(func(int) time.Duration { return time.Millisecond }))
	must(0, sink.renew())
	t.Cleanup(sink.Close)
	return &topic{Cluster: broker, sink: sink}
}

// deliver sends events of about some size, which do not compress.
func (k *topic) deliver(ctx context.Context, n, bytes int) error {
	var page []Message
	for i := len(k.sent); len(page) < n; i++ {
		text := fmt.Sprint(i, " ")
		for len(text) < bytes {
			text += rand.Text()
		}
		page = append(page, Message{Key: fmt.Sprint("a", i%5), JSON: []byte(text)})
	}
	k.sent = append(k.sent, page...)
	return k.sink.Deliver(ctx, page)
}

// check demands every event once, and each account's in order.
func (k *topic) check(t *testing.T) {
	reader := must(kgo.NewClient(kgo.SeedBrokers(k.ListenAddrs()...), kgo.ConsumeTopics("ledger")))
	defer reader.Close()
	var held int64
	for _, p := range k.PartitionInfos("ledger") {
		held += p.HighWatermark
	}
	var got []Message
	for len(got) < int(held) {
		for _, record := range reader.PollFetches(t.Context()).Records() {
			got = append(got, Message{Key: string(record.Key), JSON: record.Value})
		}
	}
	for _, list := range [][]Message{got, k.sent} {
		slices.SortStableFunc(list, func(a, b Message) int { return strings.Compare(a.Key, b.Key) })
	}
	if !slices.EqualFunc(got, k.sent, func(a, b Message) bool { return slices.Equal(a.JSON, b.JSON) }) {
		t.Errorf("the topic has %d events of %d, or has them out of order", len(got), len(k.sent))
	}
}

// refuse answers the next requests to produce with an error, and returns how many are still to be.
func (k *topic) refuse(with *kerr.Error, times int32) *atomic.Int32 {
	var left atomic.Int32
	left.Store(times)
	k.ControlKey(int16(kmsg.Produce), func(r kmsg.Request) (kmsg.Response, error, bool) { //nolint:revive // The order is the library's.
		k.KeepControl()
		if left.Add(-1) == 0 {
			k.DropControl()
		}
		response := r.ResponseKind().(*kmsg.ProduceResponse)
		for _, asked := range r.(*kmsg.ProduceRequest).Topics {
			answer := kmsg.ProduceResponseTopic{Topic: asked.Topic, TopicID: asked.TopicID}
			for _, p := range asked.Partitions {
				refusal := kmsg.NewProduceResponseTopicPartition()
				refusal.Partition, refusal.ErrorCode = p.Partition, with.Code
				answer.Partitions = append(answer.Partitions, refusal)
			}
			response.Topics = append(response.Topics, answer)
		}
		return response, nil, true
	})
	return &left
}

func TestKafkaGetsABacklogInBatchesThatItsTopicTakes(t *testing.T) {
	const limit = 16 << 10
	k := newTopic(t, kfake.BrokerConfigs(map[string]string{"message.max.bytes": fmt.Sprint(limit)}))
	if err := k.deliver(t.Context(), 5000, 500); err != nil {
		t.Fatal(err)
	}
	k.check(t)
	if err := k.deliver(t.Context(), 3, 4*limit); !errors.Is(err, kerr.MessageTooLarge) {
		t.Errorf("an event that is too large by itself gives %v", err)
	}
}

func TestKafkasPassingErrorsAreWaitedOut(t *testing.T) {
	// The library itself tries an unknown topic a few times.
	for refusal, times := range map[*kerr.Error]int32{kerr.UnknownTopicOrPartition: 12, kerr.UnknownTopicID: 12, kerr.CorruptMessage: 2, kerr.UnknownServerError: 2} {
		t.Run(refusal.Message, func(t *testing.T) {
			k := newTopic(t)
			must(0, k.deliver(t.Context(), 10, 50))
			left := k.refuse(refusal, times)
			if err := k.deliver(t.Context(), 100, 50); err != nil || left.Load() != 0 {
				t.Fatalf("it ends with %v, and %d refusals to come", err, left.Load())
			}
			k.check(t)
		})
	}
}

func TestKafkasLastingErrorsEndTheRelay(t *testing.T) {
	for _, refusal := range []*kerr.Error{kerr.UnknownTopicOrPartition, kerr.TopicAuthorizationFailed} {
		k := newTopic(t)
		k.refuse(refusal, 100)
		if err := k.deliver(t.Context(), 10, 50); !errors.Is(err, refusal) {
			t.Errorf("from the first record on, %s gives %v", refusal.Message, err)
		}
	}
}
