package storage

// minLogSlack is several of the largest records, so that a log which has been trimmed is never overrun.
const minLogSlack = 16 << 20

// LogOverrun reports whether writes have outrun the trimming of the log, by a quarter of its limit.
func (e *Engine) LogOverrun() bool {
	held, _, _ := e.log.Stats()
	return int64(held) > e.opts.LogBytes+max(e.opts.LogBytes/4, minLogSlack)
}
