package appkit

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"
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
	got, err := taker[In]().fit([]byte(sent))
	if err != nil || string(got) != want {
		t.Errorf("%.200s became %.200s, with %v", sent, got, err)
	}
	var before, after In
	if check(json.Unmarshal([]byte(sent), &before)); unmarshalKnown(got, &after) != nil || !reflect.DeepEqual(before, after) {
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

func TestAMessageLosesOnlyTheFieldsThatItsReceiverLacks(t *testing.T) {
	expectFitted[order](t, `{!"sku":1,!"AMOUNT":9007199254740993,"lines":[{"sku":"\u003c"!,"memo":2!}`+strings.Repeat(`,{!"count":1!}`, 640)+`],"memo":"m"}`)
	expectFitted[[2]int](t, `[1,2!,3!]`)
	// Other decoders differ from encoding/json on these tags.
	expectFitted[struct {
		Strict int `json:"amount,case:strict"`
		Price  int `json:"€"`
	}](t, `{"AMOUNT":1,"Price":2!,"note":3!}`)
}

// Encoding the receiver's type would turn the first two into nil, and the last into null.
func TestAMessageWithASurplusMayHaveEmptyAndAbsentValues(t *testing.T) {
	type bill struct {
		Tags   []string       `json:",omitempty"`
		Prices map[string]sum `json:",omitempty"`
		Raw    json.RawMessage
	}
	for _, marked := range []string{`{"Tags":[],"Raw":1!,"Note":1!}`, `{"Prices":{},"Raw":1!,"Note":1!}`, `{!"Note":1!}`} {
		expectFitted[bill](t, marked)
	}
}

func TestAMessageIsFittedInOnePassHoweverManyFieldsItsReceiverLacks(t *testing.T) {
	var items strings.Builder
	for i := range 5000 {
		fmt.Fprintf(&items, `"sku%d":{!"Name%d":{"a":[1]},!"Cents":%d!,"Note":""!},`, i, i, i)
	}
	expectFitted[struct {
		Items map[string]*sum
		Raw   json.RawMessage
		Any   any
		When  map[time.Time]json.Number
		sum
	}](t, `{"Items":{`+items.String()+`"none":null},"Raw":{"a":{"b":1}},"Any":{"c":[{"d":2}]},"When":{"2027-01-01T00:00:00Z":1.50},"Cents":3!,"Fee":1!}`)
}
