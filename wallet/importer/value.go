package importer

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/wallet"
)

// Options settles what a file leaves in doubt.
type Options struct {
	// Regions must be those of the Target that the file is to be sent to.
	Regions cellgate.Regions
	// Expected is what the file must add up to.
	Expected Expected
	// Thousands is "," or "." if that separates thousands in the balances.
	Thousands string
	// VerbatimIDs takes any id that the API allows, even one that looks damaged.
	VerbatimIDs bool
	// NumberColumn names the column after the balance, if its numbers are no part of the balances.
	NumberColumn string
}

// Validate checks the options.
func (o Options) Validate() error {
	if o.Thousands != "" && o.Thousands != "," && o.Thousands != "." {
		return fmt.Errorf(`the thousands separator is "," or ".", not %q`, o.Thousands)
	}
	return nil
}

var (
	scientific = regexp.MustCompile(`^[+-]?\d([.,]\d+)?[Ee][+-]\d+$`)
	grouped    = regexp.MustCompile(`^[1-9]\d{0,2}(_\d{3})+$`)
	separated  = regexp.MustCompile(`^\d*([.,]\d+)+$`)
	// cellError is the form of a spreadsheet's errors in any language, such as #NAME?, #WERT!, #N/A, #### or Err:502.
	cellError = regexp.MustCompile(`^(#.*[!?]|#[\p{Lu}/._#]+|Err:\d+)$`)
	// These can only separate thousands, unlike a comma or a point.
	spacers = strings.NewReplacer(" ", "_", "\u00a0", "_", "\u202f", "_", "'", "_", "’", "_")
	// missing has what databases and data frames export for no value, where that is unlike a name.
	missing = []string{"NaN", "NULL", `\N`, "N/A", "<NA>"}
)

// checkID returns an error that reads on from the id.
func (o Options) checkID(id string) error {
	if !utf8.ValidString(id) {
		return errors.New(`is not UTF-8; save the file as "CSV UTF-8"`)
	}
	if err := wallet.CheckName(id); err != nil || o.VerbatimIDs {
		return err
	}
	var doubt string
	switch {
	case strings.TrimFunc(id, invisible) != id:
		doubt = "begins or ends with a space or an invisible character"
	case strings.ContainsRune(id, utf8.RuneError):
		doubt = "has a character that was lost to a wrong encoding"
	case strings.HasPrefix(id, `="`) || (id[0] == '#' || id[0] == 'E') && cellError.MatchString(id):
		doubt = "looks like a spreadsheet's formula or error"
	case slices.Contains(missing, id):
		doubt = "is how a program writes a missing value"
	default:
		return nil
	}
	return errors.New(doubt + "; if that really is the id, pass --verbatim-ids")
}

func invisible(r rune) bool {
	return unicode.IsSpace(r) || r == '\ufeff' || r == '\u200b'
}

// parseBalance returns an error that reads on from the balance.
func (o Options) parseBalance(text string) (int64, error) {
	text = strings.TrimSpace(text)
	balance, err := strconv.ParseInt(text, 10, 64)
	if errors.Is(err, strconv.ErrSyntax) {
		balance, err = strconv.ParseInt(o.ungroup(text), 10, 64)
	}
	switch {
	case !errors.Is(err, strconv.ErrSyntax):
		// A number out of range comes as the nearest int64, which fails too.
		return balance, wallet.CheckBalance(balance)
	case text == "":
		return 0, errors.New("is empty; write 0 for an account with nothing in it")
	case scientific.MatchString(text):
		return 0, errors.New("is in scientific notation, which drops digits; format the column as a whole number and save it again")
	case o.Thousands == "" && separated.MatchString(text):
		return 0, errors.New(`has a point or a comma; write whole minor units (1234 for 12.34), or pass --thousands="," or "." if it separates thousands`)
	}
	return 0, errors.New("is not a whole number of minor units, such as 1234 for 12.34")
}

// ungroup drops the separators from a number written in groups of three.
func (o Options) ungroup(text string) string {
	marked := spacers.Replace(text)
	if o.Thousands != "" {
		marked = strings.ReplaceAll(marked, o.Thousands, "_")
	}
	if !grouped.MatchString(marked) {
		return text
	}
	return strings.ReplaceAll(marked, "_", "")
}
