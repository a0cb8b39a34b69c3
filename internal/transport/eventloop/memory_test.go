package eventloop

import "testing"

func TestTheLargestHolderIsEvictedAndCountsUntilItIsFreed(t *testing.T) {
	const noSocket, each = -1, maxKeptBytes / 10
	var b budget
	payer, readers := &share{fd: noSocket}, make([]share, 10)
	b.resize(payer, 2000)
	for i := range readers {
		readers[i].fd = noSocket
		b.resize(&readers[i], each*7/8)
	}
	b.resize(&readers[3], maxKeptBytes-9*(each*7/8)-4000)
	if b.spare() < 0 {
		t.Fatal("it is short within the limit")
	}
	b.resize(payer, 20_000)
	for i := range readers {
		if evicted := readers[i].evicted.Load(); evicted != (i == 3) {
			t.Errorf("reader %d: evicted is %v", i, evicted)
		}
	}
	if payer.evicted.Load() || b.spare() >= 0 {
		t.Errorf("the payer's evicted is %v, and short is %v", payer.evicted.Load(), b.spare() < 0)
	}
	if b.resize(&readers[3], 0); b.spare() < 0 {
		t.Error("it is still short once the memory is free")
	}
	b.resize(payer, 0)
	for i := range readers {
		b.resize(&readers[i], 0)
	}
	if b.live != 0 || b.dying != 0 || len(b.holders) != 0 {
		t.Errorf("%d and %d bytes are left, of %d holders", b.live, b.dying, len(b.holders))
	}
}

func TestOfHoldersThatAreAboutAsLargeTheOldestIsEvicted(t *testing.T) {
	var b budget
	readers := make([]share, 5)
	for i := range readers {
		readers[i].fd = -1
		b.resize(&readers[i], maxKeptBytes/5+1000*i)
	}
	if first, last := readers[0].evicted.Load(), readers[4].evicted.Load(); !first || last {
		t.Errorf("the first's evicted is %v, and the last's %v", first, last)
	}
}

func TestAHolderOfOverTwiceAsMuchIsEvictedBeforeOlderOnes(t *testing.T) {
	var b budget
	readers := make([]share, 9)
	for i := range readers {
		readers[i].fd = -1
		b.resize(&readers[i], maxKeptBytes/10)
	}
	b.resize(&readers[8], maxKeptBytes/5+1000)
	if first, last := readers[0].evicted.Load(), readers[8].evicted.Load(); first || !last {
		t.Errorf("the first's evicted is %v, and the last's %v", first, last)
	}
}
