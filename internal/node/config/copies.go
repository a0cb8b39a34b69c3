package config

import (
	"maps"
	"path/filepath"
	"slices"
)

// Copy is what one machine must be given by hand: a roster carries no key, and reaches no process that has never run.
type Copy struct {
	Host string `json:"host"`
	// Files are relative to the cluster's folder, unless they are outside it.
	Files []string `json:"files"`
	// Start names the processes that are new on the machine.
	Start []string `json:"start"`
}

// Copies lists the machines that need files, in the order of their names.
func (p *Plan) Copies() []Copy {
	c, byHost := p.Cluster, map[string]Copy{}
	for _, n := range c.Nodes {
		var files, start []string
		was, known := p.old.Named(n.Name)
		arrives := !known || !sameMachine(was, n)
		for i := range n.processes() {
			if _, ran := p.old.Named(n.process(i).Name); arrives || !ran {
				start = append(start, n.process(i).Name)
			}
		}
		if arrives || len(p.nextKey) > 0 {
			files = append(files, c.CAFile())
		}
		if arrives || p.issues(n) {
			files = append(files, c.CertFile(n))
		}
		if c.ArchiveKey != "" && n.Role.KeepsData() && (arrives || c.ArchiveKey != p.old.ArchiveKey) {
			files = append(files, absolute(c.KeyDir, c.ArchiveKey))
		}
		if len(files)+len(start) == 0 {
			continue
		}
		// A node that is down meanwhile could not start on an old cluster.yaml beside new keys.
		files = append(files, p.path)
		for i, path := range files {
			if inside, err := filepath.Rel(c.KeyDir, path); err == nil && filepath.IsLocal(inside) {
				files[i] = inside
			}
		}
		others := byHost[n.Host()]
		byHost[n.Host()] = Copy{n.Host(), sortedSet(append(files, others.Files...)), append(others.Start, start...)}
	}
	copies := []Copy{}
	for _, host := range slices.Sorted(maps.Keys(byHost)) {
		one := byHost[host]
		one.Start = append([]string{}, one.Start...) // In JSON, a list and never null.
		copies = append(copies, one)
	}
	return copies
}

func (p *Plan) issues(n Node) bool {
	return slices.ContainsFunc(p.certificates, func(f file) bool { return f.path == p.Cluster.CertFile(n) })
}

// AwaitsKeys reports whether the plan revokes a node's certificate, so that it cannot follow until it has the next.
func (p *Plan) AwaitsKeys(name string) bool {
	n, listed := p.Cluster.Named(name)
	n.Name = n.entryName()
	return listed && p.Cluster.shutsOut(p.old, n)
}
