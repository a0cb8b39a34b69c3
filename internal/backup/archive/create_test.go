package archive

import (
	"context"
	"errors"
	"strings"
	"testing"
)

// losingBucket fails the calls that fails picks. A put takes effect all the same, as when its answer is lost.
type losingBucket struct {
	bucket
	fails func(call string) bool
}

var errLost = errors.New("the call was lost")

func (b losingBucket) put(ctx context.Context, name string, data []byte) error {
	if err := b.bucket.put(ctx, name, data); err != nil || !b.fails("put "+name) {
		return err
	}
	return errLost
}

func (b losingBucket) remove(ctx context.Context, names []string) error {
	if b.fails("remove " + names[0]) {
		return errLost
	}
	return b.bucket.remove(ctx, names)
}

func TestAFailedCallLeavesAPlaceThatCanBeUsed(t *testing.T) {
	for _, lost := range []string{"put " + claimPrefix, "put " + labelName, "remove " + claimPrefix} {
		url, failed := "file://"+t.TempDir(), false
		a := &Archive{label: label{ID: randomName()}, URL: url, bucket: losingBucket{must(openBucket(url)), func(call string) bool {
			first := !failed && strings.HasPrefix(call, lost)
			failed = failed || first
			return first
		}}}
		if a.create(t.Context()) == nil {
			if err := errors.Join(a.Check(t.Context()), a.Abandon(t.Context())); err != nil {
				t.Errorf("%s: the archive that was made: %v", lost, err)
			}
		}
		if _, err := Create(t.Context(), url, "app"); err != nil || !failed {
			t.Errorf("%s failed: %v, and the next try gave %v", lost, failed, err)
		}
	}
}

func TestWhatAFailedCreationLeavesIsNamed(t *testing.T) {
	url := "file://" + t.TempDir()
	a := &Archive{label: label{ID: randomName()}, URL: url, bucket: losingBucket{must(openBucket(url)), func(call string) bool {
		return !strings.HasPrefix(call, "put "+claimPrefix)
	}}}
	if err := a.create(t.Context()); err == nil || !strings.Contains(err.Error(), "remove "+labelName+" and "+claimPrefix+a.ID) {
		t.Errorf("got %v", err)
	}
}
