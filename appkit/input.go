package appkit

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"
	"slices"

	"github.com/ferrowise/cellgate/codec/jsonbody"
)

// During an application's upgrade, a gateway or a sender may know a field that the store's version does not.
// Running without it would do something other than was asked, so the store refuses, and the input waits.

var errOtherInput = errors.New("the input is for another version of the application")

// fitted marks a message of which the sender's own version of the receiver takes every field.
// probed marks one of which that holds for arrays and types that read themselves too. Release 7952cbfe did not look at those.
var fitted, probed = param{}, param{name: "p"}

// decodeBody reads a write's input into v, and drops none of it.
func (c *call) decodeBody(v any, _ *int) error {
	return jsonbody.Decode(c.sent, v)
}

// decodeMessage reads a message's input into v, and drops none of one that was fitted. It adds to work, which is that of a draft.
func (c *call) decodeMessage(v any, work *int) error {
	switch {
	case slices.Contains(c.params, probed):
		return unmarshalWhole(c.input, v, work)
	case slices.Contains(c.params, fitted):
		return unmarshalKnown(c.input, v)
	}
	return json.Unmarshal(c.input, v)
}

func unmarshalWhole(text []byte, v any, work *int) error {
	if err := unmarshalKnown(text, v); err != nil {
		return err
	}
	return checkNothingDropped(text, reflect.TypeOf(v), work)
}

func unmarshalKnown(text []byte, v any) error {
	d := json.NewDecoder(bytes.NewReader(text))
	d.DisallowUnknownFields()
	return d.Decode(v)
}

// fit leaves out of a message the fields that In lacks. A program may send more than its own receiver wants, and a field
// that the receiver lacks all the same must then come from another version. The rest keeps its text: In may not encode what it reads.
func fit[In any](c *call, work *int) error {
	before := *work
	c.params = []param{fitted, probed}
	if unmarshalWhole(c.input, new(In), work) == nil {
		return nil
	}
	if err := json.Unmarshal(c.input, new(In)); err != nil {
		return err
	}
	c.input, *work = withoutSurplus[In](c.input), before // What the first trial found, the second must reach.
	return unmarshalWhole(c.input, new(In), work)
}

// takesPath reports whether a request's path has the parts that this version's has.
func (op Op) takesPath(params []param) bool {
	return slices.EqualFunc(op.params, params, func(name string, p param) bool { return name == p.name })
}
