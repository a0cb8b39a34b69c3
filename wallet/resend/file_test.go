package resend

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

const (
	pay    = `{"token":"shop","method":"POST","path":"/v1/accounts/a%2Fb/transfers","key":"k","body":{"to":"bob","amount":5},`
	paid   = pay + `"status":200,"answer":{"version":7,"kind":"transfer_out","tenant":"shop"}}`
	lookUp = `{"token":"shop-2","method":"GET","path":"/v1/accounts/a%2Fb/`
	flying = `{"account":"a/b","key":"k","counterparty":"bob","amount":5,"fee_of":0,"tenant":"shop","caller":"shop"}`
)

func read(text string) (*Log, error) {
	l := &Log{TenantOf: func(token string) (string, error) {
		tenant, known := map[string]string{"wallet": "", "admin": "", "shop": "shop", "shop-2": "shop"}[token]
		if !known {
			return "", errors.New("no such token")
		}
		return tenant, nil
	}, Payer: func(string, string) string { return "" }}
	err := l.Read("f", strings.NewReader(text))
	l.infer()
	return l, err
}

func TestAKeysAttemptsAndLookupsAddUp(t *testing.T) {
	type known struct {
		fate    fate
		amount  int64
		version uint64
		ended   string
	}
	other := strings.Replace(pay, ":5}", ":6}", 1)
	for text, want := range map[string]known{
		pay + `"status":0}`: {unanswered, 5, 0, ""},
		pay + `"status":503,"answer":"<html>no upstream</html>"}`:                                       {unanswered, 5, 0, ""},
		pay + `"status":499}` + pay + `"status":503,"answer":{"status":503,"code":"cell_unavailable"}}`: {unanswered, 5, 0, ""},
		pay + `"status":504}` + paid + pay + `"status":429}`:                                            {applied, 5, 7, ""},
		other + `"status":0}` + paid + other + `"status":422,"answer":{"code":"key_reused"}}`:           {applied, 5, 7, ""},
		pay + `"status":422,"answer":{"code":"insufficient_funds"}}`:                                    {declined, 5, 0, ""},
		lookUp + `transfers/k","status":200,"answer":{"status":"returned"}}` + pay + `"status":0}`:      {applied, 5, 0, returned},
		paid + lookUp + `transfers/k","status":200,"answer":{"status":"pending"}}` + flying:             {applied, 5, 7, ""},
		paid + lookUp + `entries?limit=5","status":200,"answer":{"entries":[]}}`:                        {applied, 5, 7, ""},

		pay + `"status":0}` + lookUp + `keys/k","status":200,"answer":{"status":"applied","entry":{"version":9}}}`: {applied, 5, 9, ""},
		pay + `"status":0}` + strings.Replace(lookUp, "GET", "POST", 1) + `keys/k/cancel","status":0}`:             {declined, 5, 0, ""},
		paid + strings.Replace(lookUp, "GET", "POST", 1) + `keys/k/cancel","status":0}`:                            {applied, 5, 7, ""},
	} {
		l, err := read(text)
		if err != nil || len(l.keyed) != 1 {
			t.Errorf("%s: got %d keys, %v", text, len(l.keyed), err)
		} else if r := l.byKey[keyID{"a/b", "shop", "k"}]; (known{r.fate, r.Amount, r.version, r.ended}) != want {
			t.Errorf("%s: got %+v, want %+v", text, r, want)
		}
	}
}

func TestTwoTenantsKeysAreTwoRequests(t *testing.T) {
	l, err := read(paid + strings.Replace(pay, "shop", "wallet", 1) + `"status":200,"answer":{"version":8}}`)
	if err != nil || l.Count() != (Counts{Applied: 2}) {
		t.Errorf("got %+v, %v", l.Count(), err)
	}
}

func TestAFileReadsAlikeHoweverItIsSaved(t *testing.T) {
	want, _ := read(paid)
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(paid + "\r\n")
	for _, text := range []string{
		"\ufeff" + paid + "\r\n\r\n", wide, "[" + paid + ",\n" + pay + `"status":429}]`, strings.ReplaceAll(paid, `,"`, ",\n  \""),
		strings.Replace(paid, "/v1", "https://gw:8443/v1", 1), strings.Replace(paid, `{"to":"bob","amount":5}`, `"{\"to\":\"bob\",\"amount\":5}"`, 1),
	} {
		if got, err := read(text); err != nil || !reflect.DeepEqual(got.keyed, want.keyed) {
			t.Errorf("%q: got %v", text, err)
		}
	}
}

func TestABadLineIsNamed(t *testing.T) {
	change := func(old, now string) string { return strings.Replace(paid, old, now, 1) }
	for line, want := range map[string]string{
		paid[:60]:                            "cut short",
		"token,method,path":                  "not valid JSON",
		"]":                                  "not valid JSON",
		`{"account":"a","kind":"deposit"}`:   "row of a ledger",
		`{"account":"a","fee_of":0.5}`:       "fee_of is not as",
		"7":                                  "must be a JSON object",
		change(`"token":"shop",`, ""):        "are required",
		change(`"status":200,`, ""):          "are required",
		change(`"status":200`, `"status":2`): "never gives the status 2",
		change(`"key"`, `"kye"`):             "kye",
		change(`"key":"k",`, ""):             "key is required",
		change("%2F", "/"):                   "must be written %2F",
		change("transfers", "transfers?x=1"): "no parameter",
		change(":5}", ":5.0}"):               "amount",
		change(`"version":7,`, ""):           "needs its answer's version",
		change(`:7`, ":8"):                   "f:1 has another answer",
		change(":5}", ":6}"):                 "f:1 has another answered request",
		change(`:7`, `:7,"amount":-50`):      "the amount 5, and the answer -50",
		change(`"shop"`, `"shoq"`):           "no such token",
		change(`"shop"`, `"wallet"`):         "of tenant shop, but token \"wallet\" is in tenant main",
		change(`,"tenant":"shop"`, ""):       "of tenant main, but token \"shop\" is in tenant shop",
		pay + `"status":422}`:                "needs its answer's code",
		pay + `"status":412}`:                "both applied and declined",
		pay + `"status":0,"ended":"done"}`:   "ended must be one of",

		pay + `"status":0,"fee_ended":"returned"}`:                        "can have no fee_ended",
		pay + `"status":0,"credit":{"key":"x"}}`:                          "credit must be",
		strings.Replace(flying, `"caller":"shop"`, `"caller":"admin"`, 1): "is in tenant main",
	} {
		if _, err := read(paid + "\n\n" + line); err == nil || !strings.HasPrefix(err.Error(), "f:3: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q at line 3", line, err, want)
		}
	}
	if _, err := read("[" + paid + ",\n"); err == nil {
		t.Error("an array that is cut short was taken")
	}
}

func TestAnEmptyFileIsRefused(t *testing.T) {
	for _, text := range []string{"", "\n", "\ufeff\r\n"} {
		if _, err := read(text); err == nil || !strings.Contains(err.Error(), "f is empty") {
			t.Errorf("%q: got %v", text, err)
		}
	}
	if _, err := read("[]"); err != nil {
		t.Errorf("a list that says it has nothing: %v", err)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(paid + "\n" + flying + lookUp + `holds/k","status":200,"answer":{"status":"expired"}}`)
	f.Add(`[{"token":"admin","method":"POST","path":"/v1/admin/import","body":{"accounts":[{"id":"a","balance":1}]},"status":200,"answer":{"conflicts":[{"id":"b"}]}}]`)
	f.Fuzz(func(t *testing.T, text string) {
		l, err := read(text)
		for _, r := range l.keyed {
			if err == nil && r.Op != 0 && r.Validate() != nil {
				t.Fatalf("%+v was taken", r)
			}
		}
	})
}
