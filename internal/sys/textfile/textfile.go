// Package textfile reads the files that people write.
package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"reflect"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Read returns a file as UTF-8. It follows a byte order mark, such as Windows writes, and drops it. Lines end in \n.
func Read(path string) ([]byte, error) {
	raw, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), raw)
	return []byte(lineEnds.Replace(string(text))), err
}

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// strict reads what encoding/json writes, but lets no misspelt or repeated key pass.
var strict = json.JoinOptions(jsonv1.DefaultOptionsV1(), jsonv1.ReportErrorsWithLegacySemantics(false),
	jsontext.AllowDuplicateNames(false), json.RejectUnknownMembers(true))

// kinds says how to write each of Go's plain types.
var kinds = map[reflect.Kind]string{
	reflect.Int: wholeNumber, reflect.Int64: wholeNumber, reflect.Float64: "a number, without quotes",
	reflect.String: "text in double quotes", reflect.Bool: "true or false, without quotes", reflect.Slice: "a list in [ ]",
}

const wholeNumber = "a whole number of at most 18 plain digits, without quotes"

// ReadJSON fills in v from a file. An error names the line.
func ReadJSON(path string, v any) error {
	text, err := Read(path)
	if err != nil {
		return err
	}
	if len(bytes.TrimSpace(text)) == 0 {
		return fmt.Errorf("%s: the file is empty", path)
	}
	var (
		syntax  *jsontext.SyntacticError
		meaning *json.SemanticError
	)
	line := func(offset int64) int { return 1 + bytes.Count(text[:offset], []byte("\n")) }
	switch err := json.Unmarshal(text, v, strict); {
	case errors.As(err, &syntax) && errors.Is(err, jsontext.ErrDuplicateName):
		return fmt.Errorf("%s:%d: %q is given twice", path, line(syntax.ByteOffset), syntax.JSONPointer.LastToken())
	case syntax != nil:
		return fmt.Errorf("%s:%d: this is not JSON: %w", path, line(syntax.ByteOffset), syntax.Err)
	case errors.As(err, &meaning) && errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("%s:%d: unknown field %q", path, line(meaning.ByteOffset), meaning.JSONPointer.LastToken())
	case meaning != nil && meaning.GoType != nil && meaning.GoType.PkgPath() == "" && kinds[meaning.GoType.Kind()] != "":
		return fmt.Errorf("%s:%d: %q must be %s", path, line(meaning.ByteOffset), strings.TrimPrefix(string(meaning.JSONPointer), "/"), kinds[meaning.GoType.Kind()])
	case meaning != nil:
		return fmt.Errorf("%s:%d: %w", path, line(meaning.ByteOffset), err)
	default:
		return err
	}
}
