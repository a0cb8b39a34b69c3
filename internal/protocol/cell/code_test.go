package cell

import (
	"testing"

	"github.com/ferrowise/cellgate/codec"
)

func TestARecordOnDiskMayHaveFieldsOfALaterRelease(t *testing.T) {
	want, w := Record{Cell: 7, Epoch: 9, State: Serving, Home: Proc{10, 1}, Stuck: true}, codec.Writer(nil)
	CodeRecord(&w, &want)
	w = codec.Writer(w.Buffer()[:len(w.Buffer())-1])
	codec.Uint(&w, new(uint64(flagStuck|firstUnknownFlag|1<<20)))
	for _, field := range []string{"a second standby", "", "the next record"} {
		codec.String(&w, &field)
	}
	var got Record
	var next string
	r := codec.Reader(w.Buffer())
	CodeRecord(&r, &got)
	codec.String(&r, &next)
	if got != want || next != "the next record" || r.Done() != nil {
		t.Errorf("got %+v, then %q, %v", got, next, r.Done())
	}
}

func TestARecordKeepsItsSecondStandbys(t *testing.T) {
	for _, want := range []Record{
		{Epoch: 9, State: Serving, Second: Proc{12, 3}},
		{Epoch: 9, State: CatchingUp, Plan: Plan{Second: Proc{13, 1 << 60}}, Holders: 5, Stuck: true},
		{Epoch: 9, State: Serving},
	} {
		w, got := codec.Writer(nil), Record{Second: Proc{1, 1}, Plan: Plan{Second: Proc{2, 2}}}
		CodeRecord(&w, &want)
		r := codec.Reader(w.Buffer())
		CodeRecord(&r, &got)
		if got != want || r.Done() != nil {
			t.Errorf("%+v comes back as %+v, %v", want, got, r.Done())
		}
	}
}
