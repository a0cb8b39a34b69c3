package failover_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/cores"
)

func TestMain(m *testing.M) { cores.Main(m) }
