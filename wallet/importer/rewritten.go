package importer

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
)

// A tool that takes an id for a number or a date saves it in another spelling, and callers would
// then not find the account. The first spelling cannot be known, so such ids are refused.

// rewrite is one thing that tools do to an id.
type rewrite struct {
	// cause reads on from the id.
	cause string
	// yields reports whether the tool could have written this id.
	yields func(id string) bool
	// kin, if not nil, knows ids of a like form that the tool would not write. A file with as many of those
	// has that form of its own: 10.0.0.1 vouches for 192.168.100.200, and Bob-01 for Jan-01.
	kin func(id string) bool
}

const (
	asText = "; export the id column as text"
	month  = `(Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sept?|Oct|Nov|Dec|Mrz|Mär|Mai|Okt|Dez|janv|févr|avr|juil|août|sept|déc|ene|abr|ago|dic)\.?`
	clock  = `\d\d?:[0-5]\d(:[0-5]\d(\.\d+)?)?(\p{Zs}?[AP]M)?`
	year   = `(19|20)\d\d`
	day    = `(0?[1-9]|[12]\d|3[01])`
	number = `\d[\d,.'’\p{Zs}]*`
)

// rewrites is in the order in which an id is tried.
var rewrites = [...]rewrite{
	{"looks like a long number that a spreadsheet has rounded" + asText,
		form("+.,", `^[+-]?\d{1,3}([.,]\d+[Ee][+-]?|[Ee]\+)\d+$`), nil},
	{"looks like a number that was given thousands separators" + asText,
		form(",.'’ \u00a0\u2009\u202f", `^-?([1-9]\d{0,2}([,.'’\p{Zs}]\d{3})+|[1-9]\d?(,\d\d)+,\d{3})([.,]0+)?$`), form(". ", `^\d+([. ]\d+)+$`)},
	{"looks like a number that was given decimal places" + asText,
		form(",.", `^-?(0|[1-9]\d*)[.,]0*$`), form(".", `^\d+(\.\d+)+$`)},
	{"looks like a number that was formatted as money or a percentage" + asText,
		form("$€£¥₹₦%", `^-?(\p{Sc}\p{Zs}*`+number+`|`+number+`(\p{Sc}|%))$`), form("$", `^\$\pL`)},
	{"looks like a number in an accountant's parentheses" + asText,
		form("(", `^\(\p{Sc}?(`+number+`)?\d\)$`), nil},
	{"looks like a number with the suffix that a program gives its type; export the bare value",
		form("Ln", `^-?[1-9]\d*(U?L|n)$`), digitThenLetter},
	{"looks like an id that a spreadsheet took for a date" + asText,
		dayOrYear(form("- ", `^(\d\d?(-|\. | )`+month+`([- ]\d\d(\d\d)?)?|`+month+`[- ]\d\d)$`)), form("- ", `^(\d+[- ]\pL+|\pL{3,4}[- ]\d+)$`)},
	{"looks like an id that a spreadsheet took for a date or a time" + asText,
		digitFirst(form("-/.:", `^((`+year+`[-/]`+day+`[-/]`+day+`|`+day+`[-/.]`+day+`[-/.]`+year+`|`+day+`/`+day+`/\d\d)([ T]`+clock+`Z?)?|\d\d?:[0-5]\d(:00|(:00)?\p{Zs}[AP]M))$`)),
		digitFirst(form("-/.:", `^\d+[-/.:]\d+[-/.:]\d+$`))},
	{"has the apostrophe or the quotes that mark text in a spreadsheet; export the bare value",
		form(`'"`, `^('[\d=+@-].*|'.+'|".+")$`), nil},
	{"is wrapped as a program prints a value; export the bare value",
		form(`'"([`, `^([bu]['"].*['"]|(ObjectId|UUID|Decimal|NumberLong|Some|Optional|np\.\w+)[(\[].+[)\]]|\(.+,\)|\[object Object])$`), nil},
	{"is how a program writes a missing value",
		word("nan", "NaT", "NA", "n/a", "None", "null", "(null)", "[NULL]", "<null>", "<nil>", "undefined", "(blank)", "inf", "Inf"), hasNoDigit},
	{"is how a spreadsheet writes true or false" + asText,
		word("TRUE", "FALSE", "WAHR", "FALSCH", "VRAI", "FAUX"), func(id string) bool { return hasNoDigit(id) && id == strings.ToUpper(id) }},
	{"has a character that was escaped for HTML, XML or a URL; export it as plain text",
		form("&_%", `&(amp|lt|gt|quot|apos|nbsp|#\d+|#x[[:xdigit:]]+);|_x00[0-9A-F]{2}_|%40[\w-]+\.`), nil},
	{"looks masked or cut short for display; export the whole value",
		form("*•.…", `.(\.\.\.|…)$|[*•]{3}`), nil},
	{"has an invisible character or a no-break space",
		func(id string) bool {
			return beyondASCII(id) && strings.ContainsAny(id, "\u00a0\u00ad\u200b\u200e\u200f\u202a\u202b\u202c\u202d\u202e\u202f\u2060\u2066\u2067\u2068\u2069\ufeff")
		}, nil},
	{"looks like UTF-8 that was opened as Windows-1252; export it again", garbled, nil},
	{`has a "?" where an encoding may have lost a letter; save the file as "CSV UTF-8"`,
		form("?", `^[\w?.@ -]+$`), beyondASCII},
}

// form matches a pattern that needs one of the marks, which spares most ids the search.
func form(marks, pattern string) func(string) bool {
	var isMark [256]bool
	for i := range marks {
		isMark[marks[i]] = true // A character's first byte is enough.
	}
	re := regexp.MustCompile(pattern)
	return func(id string) bool {
		for i := range len(id) {
			if isMark[id[i]] {
				return re.MatchString(id)
			}
		}
		return false
	}
}

// A hyphen is the mark of a date, and of most ids. These two spare ids like user-1234 the search.

func digitFirst(matches func(string) bool) func(string) bool {
	return func(id string) bool { return id != "" && isDigit(id[0]) && matches(id) }
}

// dayOrYear also passes an id that ends in two characters of their own, as Mar-01 does.
func dayOrYear(matches func(string) bool) func(string) bool {
	return func(id string) bool {
		n := len(id)
		return n >= 3 && (isDigit(id[0]) || id[n-3] == '-' || id[n-3] == ' ') && matches(id)
	}
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

func word(words ...string) func(string) bool {
	return func(id string) bool { return slices.Contains(words, id) }
}

func hasNoDigit(id string) bool { return !strings.ContainsFunc(id, unicode.IsDigit) }

// digitThenLetter knows ids such as 12345678Z, which ends in a check letter, and 7xKq.
func digitThenLetter(id string) bool {
	return strings.IndexFunc(id, unicode.IsDigit) == 0 && strings.ContainsFunc(id, unicode.IsLetter)
}

func beyondASCII(id string) bool { return utf8.RuneCountInString(id) < len(id) }

// garbled knows ids such as "zoÃ«". Real text in Windows-1252 is hardly ever valid UTF-8.
func garbled(id string) bool {
	if !beyondASCII(id) {
		return false
	}
	raw, err := charmap.Windows1252.NewEncoder().String(id)
	return err == nil && utf8.ValidString(raw)
}

// suspects counts rows, and keeps the first few.
type suspects struct {
	rows  []row
	count int64
}

func (s *suspects) add(r row) {
	s.count++
	if len(s.rows) < maxProblems {
		s.rows = append(s.rows, r)
	}
}

func (s *suspects) refuse(bad *Problems, cause string) {
	for _, r := range s.rows {
		bad.add(r.line, "id %s %s, or if that really is the id, pass --verbatim-ids", quote(r.ID), cause)
	}
	bad.Count += s.count - int64(len(s.rows))
}

// rewritten finds the ids of a file that a tool has changed.
type rewritten struct {
	found [len(rewrites)]suspects
	kin   [len(rewrites)]int64
	// rounded has the long numbers that floating point leaves as they are, and exact counts the others.
	// oddsDigits is the base 10 logarithm of the odds against that many by chance.
	rounded    suspects
	exact      int64
	oddsDigits float64
}

func (w *rewritten) add(r row) {
	for i := range rewrites {
		if rewrites[i].yields(r.ID) {
			w.found[i].add(r)
			return
		}
	}
	for i := range rewrites {
		if kin := rewrites[i].kin; kin != nil && w.kin[i] < w.found[i].count+spareKin && kin(r.ID) {
			w.kin[i]++
		}
	}
	w.addLong(r)
}

const (
	// spareKin is the lead at which the count of kin stops, which spares a large file most of the searches.
	spareKin = 100_000
	// sheetDigits is how many digits of a number a spreadsheet keeps.
	sheetDigits = 15
	// roundedOddsDigits makes odds of 100 to 1 enough to call ids rounded.
	roundedOddsDigits = 2
)

// addLong looks at a number that is too long for floating point. Any one may end in zeros, but not nearly all of a file's.
func (w *rewritten) addLong(r row) {
	id := r.ID
	if len(id) <= sheetDigits || id[0] == '0' || strings.ContainsFunc(id, func(c rune) bool { return c < '0' || c > '9' }) {
		return
	}
	f, _ := strconv.ParseFloat(id, 64) // An id is too short to overflow.
	switch {
	case strings.Trim(id[sheetDigits:], "0") == "":
		w.oddsDigits += float64(len(id) - sheetDigits)
	case id == strconv.FormatFloat(f, 'f', 0, 64), id == strconv.FormatFloat(f, 'f', -1, 64):
		gap := math.Nextafter(f, math.Inf(1)) - f
		if gap <= 1 {
			w.exact++
			return
		}
		w.oddsDigits += math.Log10(gap)
	default:
		w.exact++
		return
	}
	w.rounded.add(r)
}

func (w *rewritten) refuse(bad *Problems) {
	for i := range rewrites {
		if w.found[i].count > w.kin[i] {
			w.found[i].refuse(bad, rewrites[i].cause)
		}
	}
	// Just above 2^53, every other number is one that floating point holds.
	if w.oddsDigits >= roundedOddsDigits && w.rounded.count > 9*w.exact {
		w.rounded.refuse(bad, "looks, like the file's other long numbers, as if its last digits were rounded away"+asText)
	}
}
