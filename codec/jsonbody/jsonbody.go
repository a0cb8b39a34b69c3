// Package jsonbody reads a request's body by the gateway's rules, for an application that does so itself.
package jsonbody

import (
	"bytes"
	"cmp"
	stdjson "encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// maxQuotedBytes bounds what an error repeats of a field's name.
const maxQuotedBytes = 64

// strictJSON reads a Duration and a Number as encoding/json writes them. By itself, this decoder takes no JSON number for either.
var strictJSON = json.JoinOptions(json.RejectUnknownMembers(true), jsonv1.FormatDurationAsNano(true), json.WithUnmarshalers(json.UnmarshalFromFunc(readNumber)))

func readNumber(d *jsontext.Decoder, n *stdjson.Number) error {
	if d.PeekKind() != '0' {
		return errors.ErrUnsupported // It is read as a string.
	}
	text, err := d.ReadValue()
	*n = stdjson.Number(text)
	return err
}

// Decode reads a body into the struct that v points to, as cellgate.Request.JSON does, and its
// error is for the caller to read. It refuses unknown or repeated names, invalid UTF-8, trailing
// data, and a fraction or an exponent where an integer belongs.
func Decode(text []byte, v any) error {
	if !bytes.HasPrefix(bytes.TrimLeft(text, " \t\r\n"), []byte("{")) {
		return fmt.Errorf("body must be a JSON object%s", fieldsOf(v))
	}
	err := json.Unmarshal(text, v, strictJSON)
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Errorf("%s is not valid JSON at byte %d: %w", fieldName(syntax.JSONPointer), syntax.ByteOffset, syntax.Err)
	} else if meaning, ok := errors.AsType[*json.SemanticError](err); ok {
		return fmt.Errorf("%s %s", fieldName(meaning.JSONPointer), complaint(meaning))
	} else if err != nil {
		return errors.New("body is not valid JSON")
	}
	return nil
}

// fieldsOf names the fields of the struct that body points to, less those that may be omitted.
func fieldsOf(body any) (names string) {
	t, joint := reflect.TypeOf(body).Elem(), " with "
	if t.Kind() != reflect.Struct {
		return ""
	}
	for field := range t.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		if options == "omitzero" {
			continue
		}
		names += joint + cmp.Or(name, field.Name)
		joint = " and "
	}
	return names
}

func fieldName(at jsontext.Pointer) string {
	if len(at) <= len("/") {
		return "body"
	}
	return string(at[1:min(len(at), maxQuotedBytes)])
}

func complaint(err *json.SemanticError) string {
	switch {
	case errors.Is(err, json.ErrUnknownName):
		return "is not a field of this request"
	case errors.Is(err, strconv.ErrRange):
		return "is out of range"
	case err.GoType == reflect.TypeFor[int64]():
		return "must be a JSON integer, with no quotes, fraction or exponent"
	case err.GoType == reflect.TypeFor[string]():
		return "must be a JSON string"
	default:
		return "is of the wrong JSON type"
	}
}
