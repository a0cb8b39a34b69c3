package appkit

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// expectFitted has a message lose each member that is marked with a bang, and nothing else.
func expectFitted[In any](t *testing.T, marked string) {
	t.Helper()
	sent, want := strings.ReplaceAll(marked, "!", ""), ""
	for i, part := range strings.Split(marked, "!") {
		if i%2 == 0 {
			want += part
		}
	}
	c := call{input: []byte(sent)}
	if err := fit[In](&c, new(int)); err != nil || string(c.input) != want || !slices.Contains(c.params, fitted) {
		t.Errorf("%.200s became %.200s, with %v and %v", sent, c.input, c.params, err)
	}
	var before, after In
	if check(json.Unmarshal([]byte(sent), &before)); c.decodeMessage(&after, new(int)) != nil || !reflect.DeepEqual(before, after) {
		t.Errorf("%.200s is received as %+v, and not as %+v", sent, after, before)
	}
}

type sum struct{ Cents int }

func TestSurplusIsFoundBeneathAnyTag(t *testing.T) {
	expectFitted[struct {
		Price sum `json:"€"`
	}](t, `{"Price":{"Cents":1!,"Note":2!}!,"€":{"Cents":3}!}`)
	expectFitted[struct {
		Price []*sum `json:"price,case:strict"`
	}](t, `{"PRICE":[{!"Note":2,!"Cents":1},null,{!"Note":2!}]}`)
	expectFitted[struct {
		Price sum            `json:",inline"`
		Rest  map[string]sum `json:",unknown"`
	}](t, `{"Price":{"Cents":1!,"Note":2!}!,"Cents":3!,"Rest":{"a":{!"Note":4!}}}`)
	expectFitted[struct {
		Dash   sum `json:"-,"` //nolint:staticcheck // The tag is meant to be odd.
		Hidden sum `json:"-"`
		Quoted sum `json:"'a b'"`
	}](t, `{"-":{!"Note":1!}!,"Hidden":{},"a b":{}!,"Quoted":{!"Note":1!}}`)
}

type (
	left  struct{ Both, Left, Outer sum }
	Right struct {
		*Right
		Both  sum
		Outer int
		Other map[string]int `json:"Left"`
	}
	Counts map[string]sum
)

func TestSurplusIsFoundInEmbeddedFields(t *testing.T) {
	expectFitted[struct {
		left
		*Right
		Counts
		sum   `json:"total"`
		Outer [1]sum
		inner sum
	}](t, `{!"Both":{},"inner":{},"Cents":1,"Right":{},!"Left":{"Note":1},"Outer":[{!"Note":1!}],"Counts":{"a":{!"Note":1!}},"total":{"Cents":2!,"Note":1!}}`)
}

// wary can read nothing but an object.
type wary struct{ Fields int }

func (w *wary) UnmarshalJSON(text []byte) error {
	var v any
	err := json.Unmarshal(text, &v)
	w.Fields = len(v.(map[string]any))
	return err
}

func TestATypeThatReadsItselfGetsAllThatWasSentAndNothingElse(t *testing.T) {
	expectFitted[struct {
		A wary
		B map[string][]**wary
		C *struct{ wary }
		D struct{ wary } // Without a name or a pointer, encoding/json does not see its method.
	}](t, `{"A":{"a":1,"a":"`+"\xff"+`"},"B":{"b":[{"a":1}]},"C":{"a":1},"D":{!"a":1!}!,"E":1!}`)
}

func TestSurplusIsFoundAtAnyDepth(t *testing.T) {
	type chain struct{ Next *chain }
	const depth = 9000
	expectFitted[chain](t, strings.Repeat(`{!"Note":"unwanted",!"Next":`, depth)+"null"+strings.Repeat("}", depth))
}
