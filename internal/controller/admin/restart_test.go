package admin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestARestartIsNotSafeOnTheWordOfADeadProcess(t *testing.T) {
	for _, dead := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			s, err := AwaitFreshWord(t.Context(), func(context.Context) (*Status, error) {
				s, age := soundStatus(), time.Since(began)
				router := Node{Name: "r", Role: cell.RoleRouter, Site: "a", Configured: 1}
				if !dead {
					age %= time.Second
				}
				if age < 5*time.Second {
					router.Reporting, router.Ready, router.CertificateSeconds, router.AgeMillis = 1, 1, 1e8, age.Milliseconds()
				}
				s.Nodes = append(s.Nodes, router)
				return s, nil
			})
			if err != nil || (s.SafeToRestart() != nil) != dead {
				t.Errorf("with dead %v, it gave %v after %v", dead, err, time.Since(began))
			}
		})
	}
}
