package scenario

import (
	"bufio"
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/lab"
)

// figures are numbers by name.
type figures = map[string]float64

// sample is a machine and its nodes at one time.
type sample struct {
	At float64 `json:"at"`
	// Host has the machine's cores, and its counters, which only rise until it boots again.
	Host  figures               `json:"host"`
	Nodes map[string]nodeSample `json:"nodes"`
}

type nodeSample struct {
	// CPU is in seconds, of which Kernel were in the node's system calls and page faults.
	CPU    float64 `json:"cpu"`
	Kernel float64 `json:"kernel"`
	MiB    float64 `json:"mib"`
	// Metrics is empty for a gateway, and for a node that did not answer.
	Metrics figures `json:"metrics,omitempty"`
}

// direct reaches the cluster's own addresses, never through a proxy. Compression would cost the nodes CPU.
var direct = &http.Client{Transport: &http.Transport{DisableCompression: true, IdleConnTimeout: time.Minute}}

func get(ctx context.Context, url string, header http.Header) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	maps.Copy(request.Header, header)
	return direct.Do(request)
}

// scrape returns the metrics of a node's role by their short names, without
// zeros, buckets and those for each store.
func scrape(ctx context.Context, n Node) figures {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	response, err := get(ctx, "http://"+n.Metrics+"/metrics", nil)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	found, prefix := figures{}, fmt.Sprintf("cellgate_%s_", n.Role)
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		line, ours := strings.CutPrefix(lines.Text(), prefix)
		if space := strings.LastIndexByte(line, ' '); ours && space > 0 && !strings.Contains(line, "store=") && !strings.Contains(line, "_bucket") {
			// The second test leaves out NaN and infinities, which JSON cannot hold.
			if value, _ := strconv.ParseFloat(line[space+1:], 64); value != 0 && value-value == 0 {
				found[line[:space]] = value
			}
		}
	}
	if lines.Err() != nil {
		return nil
	}
	return found
}

// words returns the words of a file, which are none if it cannot be read.
func words(path string) []string {
	text, _ := os.ReadFile(path)
	return strings.Fields(string(text))
}

func number(words []string, i int) (n float64) {
	if i < len(words) {
		n, _ = strconv.ParseFloat(words[i], 64)
	}
	return n
}

// counters reads the machine's CPU, disks and TCP. They are zero on a system with no /proc.
func counters(disks []string) figures {
	const sectorBytes = 512
	stat := words("/proc/stat")
	kernel, steal, iowait := number(stat, 3)+number(stat, 6)+number(stat, 7), number(stat, 8), number(stat, 5)
	busy := number(stat, 1) + number(stat, 2) + kernel + steal
	c := figures{"ticks": busy + number(stat, 4) + iowait, "busy": busy, "steal": steal, "kernel": kernel, "iowait": iowait, "cores": float64(runtime.NumCPU())}
	for _, device := range disks {
		stat := words(filepath.Join(filepath.Dir(device), "stat"))
		c["read"] += sectorBytes * number(stat, 2)
		c["written"] += sectorBytes * number(stat, 6)
		c["disk"] += number(stat, 9) / 1000 // Seconds with a request in flight.
	}
	snmp, _ := os.ReadFile("/proc/net/snmp")
	if parts := strings.Split(string(snmp), "\nTcp:"); len(parts) == 3 { // A line of names, and one of values.
		tcp := strings.Fields(parts[2])
		c["in"], c["out"], c["resent"] = number(tcp, 9), number(tcp, 10), number(tcp, 11)
	}
	return c
}

// ProcessStat returns what /proc says of a process.
func ProcessStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// watch samples a machine and its nodes until ctx ends.
func watch(ctx context.Context, timer stopwatch, every time.Duration, machine lab.Machine, nodes []Node, keep func(sample)) {
	// A disk with no device is made from another, which counts the same bytes.
	disks, _ := filepath.Glob("/sys/block/*/device")
	for more := true; more; more = clock.Sleep(ctx, every) {
		row := sample{At: timer.Elapsed().Round(time.Millisecond).Seconds(), Host: counters(disks), Nodes: map[string]nodeSample{}}
		own := make([]nodeSample, len(nodes))
		var scrapes []func() error
		for i, n := range nodes {
			stat, _ := ProcessStat(machine.PID(n.Name)) // It is zero for a node that is down.
			kernel := procfs.ProcStat{STime: stat.STime}
			own[i] = nodeSample{CPU: stat.CPUTime(), Kernel: kernel.CPUTime(), MiB: float64(stat.ResidentMemory() >> 20)}
			if n.Role != cell.RoleGateway {
				scrapes = append(scrapes, func() error { own[i].Metrics = scrape(ctx, n); return nil })
			}
		}
		_ = together(scrapes...) // A frozen node must not hold up the rest.
		for i, n := range nodes {
			if own[i].MiB > 0 || len(own[i].Metrics) > 0 {
				row.Nodes[n.Name] = own[i]
			}
		}
		keep(row)
	}
}
