package store

import (
	"fmt"
	"testing"

	"github.com/ferrowise/cellgate/internal/store/storage"
)

func TestAStoreSaysHowManyFilesItNeeds(t *testing.T) {
	fixed := storage.FixedFiles(0)
	if _, err := shareFiles(4096, fixed, 500); err != nil {
		t.Errorf("500 connections do not fit Linux's default: %v", err)
	}
	for connections := range 300 {
		var need int
		_, refusal := shareFiles(1024, fixed, connections)
		if _, err := fmt.Sscanf(fmt.Sprint(refusal), "this store needs %d open files", &need); err != nil {
			t.Fatalf("with 1,024 files: %v", refusal)
		}
		if cached, err := shareFiles(need, fixed, connections); err != nil || cached != leastCachedFiles {
			t.Fatalf("with the %d files that it asked for, it caches %d: %v", need, cached, err)
		}
	}
}
