package appkit

import (
	"bytes"
	"encoding"
	"encoding/json"
	"fmt"
	"math/big"
	"reflect"
	"slices"
	"strconv"
	"time"

	"github.com/ferrowise/cellgate"
)

// A receiver must drop no part of a message from a later version of its application. For a plain type, encoding/json can refuse
// what has no place. It cannot for an array's further items, or within an UnmarshalJSON, so there the author numbers the type's versions.

// firstVersion is that of a receiver which declares none, and of a message which carries none.
const firstVersion = 1

// Version declares the version of a receiver's input, counting from 1. Messages carry their sender's number, and wait
// for a receiver whose own is no lower. A receiver must still read all that earlier versions sent.
//
// Any receiver may declare one. One whose input has a Go array or a type with an UnmarshalJSON must, and must raise
// it whenever those come to take more, since nothing else can tell that an earlier version would drop that.
//
// A number above 1 can be sent only once the cluster is at cellgate.V2. Until then a write that sends one gets 409 not_finalized.
func (op Op) Version(n int) Op {
	if op.fit == nil || n < firstVersion {
		panic(fmt.Sprintf("appkit: %s cannot have version %d: only receivers have one, from 1", op.name, n))
	}
	op.version, op.unchecked = n, nil
	return op
}

// A message has no path, so its params are marks.
const (
	// markFitted says that the sender's own version of the receiver takes every field. Releases before 7952cbfe did not see to that.
	markFitted = ""
	// markVersion has the number, unless that is firstVersion. Release b12e7723 would pass over it.
	markVersion = "v"
	// markProbe has that release, which knows no versions, try whether its own type drops a part of the message, and wait if so.
	markProbe = "p"
)

var errNotFinalized = cellgate.NotFinalized("a message with a version above 1")

// message returns the call of this receiver for an input, or panics.
func (op Op) message(id string, v any, cluster cellgate.Version) call {
	input, err := op.fit(marshal(v))
	check(err)
	c := call{op: op.name, id: id, input: input, params: []param{{name: markFitted}}}
	switch {
	case cluster < cellgate.V2 && op.version > firstVersion:
		panic(errNotFinalized)
	case cluster < cellgate.V2:
		c.params = append(c.params, param{name: markProbe})
	case op.version > firstVersion:
		c.params = append(c.params, param{markVersion, strconv.Itoa(op.version)})
	}
	return c
}

// decodeMessage reads a message's input into v, unless its receiver could drop some of it.
func (tx *Tx) decodeMessage(v any) error {
	if text, marked := tx.param(markVersion); marked {
		own := tx.draft.ops[tx.op].version
		if sent, err := strconv.Atoi(text); err != nil || sent > own {
			return fmt.Errorf("the message has version %s, and its receiver %d", text, own)
		}
	}
	if _, fitted := tx.param(markFitted); fitted {
		return unmarshalKnown(tx.input, v)
	}
	return json.Unmarshal(tx.input, v)
}

func unmarshalKnown(text []byte, v any) error {
	d := json.NewDecoder(bytes.NewReader(text))
	d.DisallowUnknownFields()
	return d.Decode(v)
}

// fit returns a message without the fields and array items that In lacks, so that any which a receiver lacks must come from
// another version. The rest keeps its text: In may not encode what it reads. unchecked says that In has an uncheckedPart.
func fit[In any](text []byte, unchecked bool) ([]byte, error) {
	if !unchecked && unmarshalKnown(text, new(In)) == nil {
		return text, nil
	}
	text = withoutSurplus[In](text)
	return text, unmarshalKnown(text, new(In))
}

// keepAll has the types with an UnmarshalJSON that are known to drop nothing.
var keepAll = []reflect.Type{reflect.TypeFor[time.Time](), reflect.TypeFor[json.RawMessage](), reflect.TypeFor[big.Int]()}

// uncheckedPart returns a type, t or one within it, that could drop part of its JSON without an error. It returns nil if there is none.
func uncheckedPart(t reflect.Type, seen map[reflect.Type]bool) reflect.Type {
	if seen[t] || slices.Contains(keepAll, t) {
		return nil
	}
	seen[t] = true
	switch kind, methods := t.Kind(), reflect.PointerTo(t); {
	case methods.Implements(reflect.TypeFor[json.Unmarshaler]()):
		return t
	case t.Name() != "" && methods.Implements(reflect.TypeFor[encoding.TextUnmarshaler]()):
		// It takes one string, as a UUID does, whatever it is made of.
	case kind == reflect.Array:
		return t
	case kind == reflect.Pointer || kind == reflect.Map || kind == reflect.Slice:
		return uncheckedPart(t.Elem(), seen)
	case kind == reflect.Struct:
		return uncheckedField(t, seen)
	}
	return nil
}

func uncheckedField(t reflect.Type, seen map[reflect.Type]bool) reflect.Type {
	for field := range t.Fields() {
		if !field.IsExported() && !field.Anonymous || field.Tag.Get("json") == "-" {
			continue
		}
		if found := uncheckedPart(field.Type, seen); found != nil {
			return found
		}
	}
	return nil
}
