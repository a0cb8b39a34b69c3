//go:build !linux

package wan

import "time"

func newPoller() (poller, error) { return newPortablePoller() }

func sharpenTimers() {}

func sleep(d time.Duration) { time.Sleep(d) }
