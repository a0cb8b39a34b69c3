package demo

import (
	"net/http"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

func TestOnlyTheDemosPageCutsASiteAndOnlyWhenItIsFree(t *testing.T) {
	l := labtest.Up(t, lab.Options{})
	p, err := servePage(t.Context(), l)
	if err != nil {
		t.Fatal(err)
	}
	defer p.close()
	base, token, _ := strings.Cut(p.address, "/#token=")
	calm, _ := l.Faults()
	press := func(url, token string, want int, wantCut bool) {
		t.Helper()
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url, nil)
		req.Header.Set("Authorization", "Bearer "+token)
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
		faults, err := l.Faults()
		if cut := faults != calm; resp.StatusCode != want || cut != wantCut || err != nil {
			t.Errorf("%s answered %s, and left %+v, %v", url, resp.Status, faults, err)
		}
	}
	press(base+"/v1/demo/cut/c", token, http.StatusConflict, false)
	p.free.Store(true)
	press(p.cfg.URL(p.cfg.Members()[0])+"/v1/demo/cut/c", token, http.StatusMethodNotAllowed, false)
	press(base+"/v1/demo/cut/c", "wrong", http.StatusUnauthorized, false)
	press(base+"/v1/demo/cut/z", token, http.StatusConflict, false)
	press(base+"/v1/demo/cut/c", token, http.StatusOK, true)
	press(base+"/v1/demo/heal", token, http.StatusOK, false)
}
