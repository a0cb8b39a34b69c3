package web_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// passWith lets seconds go by in which frankfurt's callers are served, and milan's fare as given.
func (s *script) passWith(seconds int, milan admin.Flow) {
	s.pass(seconds, 0)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sample := range s.samples[len(s.samples)-seconds:] {
		sample.Sites["milan"] = milan
	}
}

func TestAFailbackIsNoOutageAndBearsNoneOfTheLoss(t *testing.T) {
	t.Parallel()
	b, s := openBrowser(t), newScript(t)
	served, refused := admin.Flow{Answered: 10}, admin.Flow{Answered: 10, Failed: 10, SlowestMillis: 9000}
	s.passWith(5, served)
	s.move(1, meta.CauseSiteDead, "milan", wholeMove...)
	s.pass(60, 0, "milan")
	// The site's first reports, of the callers that it refused, come with the failback.
	s.move(1, meta.CauseFailback, "milan", wholeMove...)
	s.passWith(2, refused)
	s.passWith(1, admin.Flow{Answered: 10, SlowestMillis: 9000})
	s.move(2, meta.CauseFailback, "milan", cell.Isolated)
	s.move(3, meta.CauseFailback, "milan", cell.Isolated)
	s.passWith(2, served)
	b.do(chromedp.EmulateViewport(1440, 2000))
	s.open(b)
	b.step("while cells move", func(b tab) {
		b.awaitEpisode("Failover: site milan lost", `about 20 failed, in 2 seconds\s+Failed at milan: 20\n`)
		b.awaitEpisode("Failback", `Callers waited up to 700 ms; none failed\s[^]*3 cells, 2 still moving`)
		b.await(`!all('#episodes .bad').length`)
		b.shoot("failback")
	})
	b.step("a loss in mid-move is a failover", func(b tab) {
		s.move(2, meta.CauseReady, "milan", cell.Open, cell.Serving)
		s.passWith(10, served)
		s.move(3, meta.CauseSiteDead, "madrid", cell.Isolated)
		s.pass(3, 1)
		b.awaitEpisode("Failover: site madrid lost", `The outage goes on`)
		b.awaitEpisode("Failback", `none failed\s[^]*Interrupted: 1`)
	})
	b.step("the site's later failures are not the loss's", func(b tab) {
		s.move(3, meta.CauseReady, "madrid", cell.Open, cell.Serving)
		s.passWith(20, served)
		s.move(4, meta.CauseOperator, "milan", wholeMove...)
		s.move(5, meta.CauseUneven, "milan", wholeMove...) // It begins in the same instant.
		s.passWith(1, refused)
		s.passWith(2, served)
		b.awaitEpisode("Planned move", `Failed at milan: 10\n`)
		b.awaitEpisode("Uneven", `Its callers are counted under`)
	})
}
