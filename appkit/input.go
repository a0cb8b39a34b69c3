package appkit

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"

	"github.com/ferrowise/cellgate/codec/jsonbody"
)

// During an application's upgrade, a gateway or a sender may know a field that the store's version does not.
// Running without it would do something other than was asked, so the store refuses, and the input waits.

var errOtherInput = errors.New("the input is for another version of the application")

// fitted marks a message of which the sender's own version of the receiver takes every field.
var fitted = param{}

// decodeInput reads a call's input into v, and drops none of it.
func (c *call) decodeInput(v any) error {
	if c.sent != nil {
		return jsonbody.Decode(c.sent, v)
	}
	return unmarshalWhole(c.input, v)
}

func unmarshalWhole(text []byte, v any) error {
	d := json.NewDecoder(bytes.NewReader(text))
	d.DisallowUnknownFields()
	return d.Decode(v)
}

// fit leaves out of a message what In does not take. A program may send more than its own receiver
// wants, and a field that the receiver lacks all the same must then come from another version.
func fit[In any](input []byte) ([]byte, error) {
	if unmarshalWhole(input, new(In)) == nil {
		return input, nil
	}
	var in In
	if err := json.Unmarshal(input, &in); err != nil {
		return nil, err
	}
	input, err := json.Marshal(&in)
	if err != nil {
		return nil, err
	}
	return input, unmarshalWhole(input, new(In))
}

// fitStored fits a message that an earlier release stored as it was sent.
func (op Op) fitStored(c *call) (err error) {
	if op.fit != nil && !slices.Contains(c.params, fitted) {
		c.input, err = op.fit(c.input)
	}
	return err
}

// takesPath reports whether a request's path has the parts that this version's has.
func (op Op) takesPath(params []param) bool {
	return slices.EqualFunc(op.params, params, func(name string, p param) bool { return name == p.name })
}
