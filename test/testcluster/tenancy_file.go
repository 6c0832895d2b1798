package testcluster

import (
	_ "embed"
	"strings"
)

//go:embed default_declarations.yaml
var defaultDeclarations string

// WriteTenancyFile is WriteFile for a tenancy file, with AddDefaultDeclarations.
func (c *Cluster) WriteTenancyFile(name, content string) string {
	c.t.Helper()
	return c.WriteFile(name, c.AddDefaultDeclarations(content))
}

// AddDefaultDeclarations appends each line of default_declarations.yaml whose key content lacks, so that a test states
// only the declarations that it is about. An earlier release does not know those keys, and gets content unchanged.
func (c *Cluster) AddDefaultDeclarations(content string) string {
	c.t.Helper()
	if c.Executable == GetBinary(c.t) {
		for line := range strings.Lines(defaultDeclarations) {
			key, _, _ := strings.Cut(line, ":")
			if !strings.HasPrefix(key, "#") && !strings.Contains("\n"+content, "\n"+key+":") {
				content = strings.TrimSuffix(content, "\n") + "\n---\n" + line
			}
		}
	}
	return content
}

// ApplyDefaultDeclarations adds them to the stored tenancy file, as an operator does before the first new move after an upgrade.
func (c *Cluster) ApplyDefaultDeclarations() {
	c.t.Helper()
	c.MustRun("tenancy", "apply", c.WriteTenancyFile("tenancy.yaml", c.MustRun("tenancy", "get")))
}
