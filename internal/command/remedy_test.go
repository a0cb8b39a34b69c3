package command

import (
	"testing"

	"github.com/ferrowise/cellgate/appkit"
)

func TestAQuotedCommandNamesTheProgramAndTheCluster(t *testing.T) {
	for _, test := range []struct {
		line       []string
		text, want string
	}{
		{[]string{"status", "--dir", "lab"}, "run `cellgate recover`, or `cellgate stop --cell 3`", "run `cards recover --dir lab`, or `cards stop --cell 3 --dir lab`"},
		{[]string{"cell", "show", "--config", "Ann's cluster.yaml"}, "`cellgate store retire a-store-1`", "`cards store retire a-store-1 --config 'Ann'\\''s cluster.yaml'`"},
		{[]string{"init", "--out", "prod"}, "`cellgate site drain c`", "`cards site drain c --dir prod`"},
		{[]string{"lab", "cut", "--dir", "lab"}, "`cellgate lab up`", "`cards lab up --dir lab`"},
		{[]string{"status", "--dir", "lab"}, "`cellgate init`", "`cards init`"},
		{[]string{"status", "--dir", "lab"}, "`cellgate verify --config f`", "`cards verify --config f`"},
		{[]string{"status", "--dir", "lab"}, "`cellgate is fine`, says cellgate status", "`cellgate is fine`, says cellgate status"},
	} {
		app := appkit.New("cards", appkit.Read("card", "/v1/cards/{id}", func(*appkit.Tx) (int, error) { return 0, nil }))
		cmd, flags, err := Root(app).Find(test.line)
		if err != nil || cmd.ParseFlags(flags) != nil {
			t.Fatal(test.line, err)
		}
		if got := pasteable(cmd, test.text); got != test.want {
			t.Errorf("%v prints %s, want %s", test.line, got, test.want)
		}
	}
}
