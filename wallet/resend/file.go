package resend

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/codec/jsonbody"
	"github.com/ferrowise/cellgate/wallet"
	"github.com/ferrowise/cellgate/wallet/service"
)

// maxMistakes bounds the bad lines that one file's error lists.
const maxMistakes = 20

// line is one HTTP request, and what its caller learned of it. docs/backup.md describes the fields.
type line struct {
	Token    string         `json:"token"`
	Method   string         `json:"method"`
	Path     string         `json:"path"`
	Key      string         `json:"key"`
	IfMatch  string         `json:"if_match"`
	Body     jsontext.Value `json:"body"`
	Status   *int           `json:"status"`
	Answer   jsontext.Value `json:"answer"`
	Ended    string         `json:"ended"`
	FeeEnded string         `json:"fee_ended"`
	Credit   jsontext.Value `json:"credit"`
}

// answer has the parts of the API's answers that tell how a request ended.
type answer struct {
	Code      client.Code      `json:"code"`
	Status    any              `json:"status"` // A problem's is a number.
	Kind      string           `json:"kind"`
	Amount    int64            `json:"amount"`
	Version   uint64           `json:"version"`
	Time      time.Time        `json:"time"`
	Tenant    string           `json:"tenant"`
	Conflicts []client.Opening `json:"conflicts"`
	Legs      []struct {
		Status string `json:"status"`
	} `json:"legs"`
	// A lookup or a cancel has one of these.
	Entry   *answer `json:"entry"`
	Account *answer `json:"account"`
	Payment *answer `json:"payment"`
}

// flight is a row of the table in-flight.
type flight struct {
	Account string `json:"account"`
	Pocket  string `json:"pocket"`
	Key     string `json:"key"`
	To      string `json:"counterparty"`
	FeeOf   uint64 `json:"fee_of"`
	Tenant  string `json:"tenant"`
	Caller  string `json:"caller"`
	// Kind is set only in a row of another table.
	Kind string `json:"kind"`
}

// Read adds a file of JSON objects, which may be in an array. Its error names each bad line, and the Log must then not be sent.
func (l *Log) Read(name string, source io.Reader) error {
	text, err := io.ReadAll(transform.NewReader(source, unicode.BOMOverride(transform.Nop)))
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	// A shell makes the file before it runs the command that is to fill it.
	if len(bytes.TrimSpace(text)) == 0 {
		return fmt.Errorf("%s is empty, as when the command that wrote it has failed: make it again, or leave it out if it rightly has nothing", name)
	}
	var mistakes []error
	number, counted := 1, 0
	placeOf := func(offset int64) string {
		end := max(min(int(offset), len(text)), counted)
		number, counted = number+bytes.Count(text[counted:end], []byte("\n")), end
		return fmt.Sprintf("%s:%d", name, number)
	}
	for d := jsontext.NewDecoder(bytes.NewBuffer(text)); len(mistakes) < maxMistakes; {
		if kind := d.PeekKind(); kind == '[' && d.StackDepth() == 0 || kind == ']' && d.StackDepth() == 1 {
			_, _ = d.ReadToken() // It has been seen to be there.
			continue
		}
		value, err := d.ReadValue()
		if syntax, bad := errors.AsType[*jsontext.SyntacticError](err); bad {
			mistakes = append(mistakes, fmt.Errorf("%s: not valid JSON in UTF-8, or cut short: %w", placeOf(syntax.ByteOffset), syntax.Err))
		}
		if err != nil {
			break
		}
		place := placeOf(d.InputOffset() - int64(len(value)))
		if err := l.add(place, value); err != nil {
			mistakes = append(mistakes, fmt.Errorf("%s: %w", place, err))
		}
	}
	return errors.Join(mistakes...)
}

func (l *Log) add(place string, value jsontext.Value) error {
	var row flight
	if err := json.Unmarshal(value, &row); row.Account != "" {
		if wrong, ok := errors.AsType[*json.SemanticError](err); ok {
			return fmt.Errorf("%s is not as the export gave it", wrong.JSONPointer.LastToken())
		}
		return l.addFlight(place, row)
	}
	var in line
	if err := jsonbody.Decode(value, &in); err != nil {
		return errors.New(strings.Replace(err.Error(), "body must be a JSON object", "each line must be a JSON object", 1))
	}
	if in.Token == "" || in.Method == "" || in.Path == "" || in.Status == nil {
		return errors.New("token, method, path and status are required; the status is 0 if no answer came")
	}
	var got answer
	if text := unquoted(in.Answer); len(text) > 0 {
		err := json.Unmarshal(text, &got)
		if wrong, ok := errors.AsType[*json.SemanticError](err); ok && in.succeeded() {
			return fmt.Errorf("answer%s is not as the API gave it", wrong.JSONPointer)
		} else if err != nil && in.succeeded() { // A refusal may be a balancer's page.
			return errors.New("answer is not valid JSON")
		}
	}
	fate, err := in.fate(got.Code)
	if err != nil || fate == notApplied {
		return err
	}
	c, err := in.command()
	if err != nil || c == nil {
		return err
	}
	c.NameLedgers()
	c.Tenant, err = l.tenantOf(in.Token)
	if err != nil {
		return err
	}
	if shown := cmp.Or(got.Entry, &got); (shown.Kind != "" || shown.Tenant != "") && shown.Tenant != c.Tenant {
		return fmt.Errorf("the answer is of tenant %s, but token %q is in tenant %s here, where it would miss its keys",
			cmp.Or(shown.Tenant, cellgate.MainTenant), in.Token, cmp.Or(c.Tenant, cellgate.MainTenant))
	}
	return l.note(&request{Command: *c, place: place, token: in.Token, fate: fate}, &in, &got)
}

// unquoted returns JSON that a log may have kept as a string, or nil if there is none.
func unquoted(value jsontext.Value) []byte {
	var text string
	if json.Unmarshal(value, &text) == nil { // A null too.
		return []byte(text)
	}
	return value
}

func (in *line) succeeded() bool {
	return *in.Status == http.StatusOK || *in.Status == http.StatusCreated
}

// fate says what one attempt's answer proves.
func (in *line) fate(code client.Code) (fate, error) {
	switch status := *in.Status; {
	case in.succeeded():
		return applied, nil
	case status == http.StatusPreconditionFailed:
		return declined, nil
	case status == http.StatusUnprocessableEntity && code == "":
		return 0, errors.New("a 422 needs its answer's code, which tells a decline from a key that another request has")
	case status == http.StatusUnprocessableEntity && code != client.ErrKeyReused:
		return declined, nil
	case status == 0 || status == statusHungUp || status >= 500 && status <= 599 && code != client.ErrCellUnavailable && code != client.ErrHistoryUnavailable && code != client.ErrQuarantined && code != "internal_error":
		return unanswered, nil
	case status >= 400 && status <= 599:
		return notApplied, nil
	}
	return 0, fmt.Errorf("the API never gives the status %d; write 0 if no answer came", *in.Status)
}

// statusHungUp is what nginx logs for a caller who left before the answer.
const statusHungUp = 499

// command reads the request as a gateway would. It is nil for a read that tells of no ending.
func (in *line) command() (*wallet.Command, error) {
	path, query, _ := strings.Cut(in.Path, "?")
	if _, rest, absolute := strings.Cut(path, "://"); absolute && !strings.HasPrefix(path, "/") {
		path = rest[max(strings.Index(rest, "/"), 0):]
	}
	r := &httpRequest{line: in, segments: strings.Split(path, "/"), body: unquoted(in.Body)}
	method := strings.ToUpper(in.Method)
	for _, e := range service.App.Endpoints {
		r.pattern = strings.Split(e.Path, "/")
		if e.Method != method || !slices.EqualFunc(r.pattern, r.segments, func(want, got string) bool { return want == got || strings.HasPrefix(want, "{") }) {
			continue
		}
		if e.Kind == cellgate.Read && !slices.Contains(r.pattern, "{key}") {
			return nil, nil
		}
		body, c := e.Parse(r).Body, new(wallet.Command)
		if len(r.body) > 0 {
			r.JSON(&struct{}{})
		}
		if query != "" {
			r.Fail("this request takes no parameter")
		}
		return c, cmp.Or(r.err, c.Decode(body))
	}
	if !strings.HasPrefix(path, "/v1/accounts") && (method == http.MethodGet || method == http.MethodHead) {
		return nil, nil
	}
	return nil, fmt.Errorf("the API has no %s %q; a / in an id must be written %%2F", method, path)
}

// httpRequest shows a line to the wallet's own parser.
type httpRequest struct {
	*line
	pattern, segments []string
	body              []byte
	err               error
}

var _ cellgate.Request = (*httpRequest)(nil)

func (r *httpRequest) Path(name string) string {
	text, err := url.PathUnescape(r.segments[slices.Index(r.pattern, "{"+name+"}")])
	if err != nil {
		r.Fail("%s has a %% that is not followed by two hexadecimal digits", name)
	}
	return text
}

func (r *httpRequest) Header(name string) ([]byte, bool) {
	value := map[string]string{"Idempotency-Key": r.Key, "If-Match": r.IfMatch}[name]
	if value == "" && name == "Idempotency-Key" {
		r.Fail("key is required, and is the request's Idempotency-Key")
	}
	return []byte(value), value != ""
}

func (r *httpRequest) JSON(v any) {
	if err := jsonbody.Decode(r.body, v); err != nil {
		r.Fail("%v", err)
	}
	r.body = nil
}

func (r *httpRequest) Fail(format string, args ...any) {
	r.err = cmp.Or(r.err, fmt.Errorf(format, args...))
}
func (r *httpRequest) HasBody() bool                   { return len(r.body) > 0 }
func (*httpRequest) Query(string) ([]byte, bool)       { return nil, false }
func (*httpRequest) QueryNumber(string) (uint64, bool) { return 0, false }
func (*httpRequest) Caller() cellgate.Caller           { return cellgate.Caller{} }
