// Package memorylimit finds the memory above which Linux kills the process.
package memorylimit

import (
	"io/fs"
	"math"
	"path"
	"regexp"
	"strconv"
	"strings"
)

var (
	totalPattern = regexp.MustCompile(`(?m)^MemTotal: *(\d+) kB`)
	// groupPattern matches the process's control group of version 2, or its memory group of version 1.
	groupPattern = regexp.MustCompile(`(?m)^\d+:(memory)?:(/.*)$`)
)

// FindLimit returns the lowest of the machine's memory and the limits of the process's control groups, or math.MaxInt64. root is the root of the file system.
func FindLimit(root fs.FS) (byteCount int64) {
	readFile := func(name string) string {
		content, _ := fs.ReadFile(root, name) // An absent file sets no limit.
		return string(content)
	}
	byteCount = math.MaxInt64
	applyLimit := func(text string, unitBytes int64) {
		if limit, err := strconv.ParseInt(strings.TrimSpace(text), 10, 64); err == nil {
			byteCount = min(byteCount, limit*unitBytes)
		}
	}
	if match := totalPattern.FindStringSubmatch(readFile("proc/meminfo")); match != nil {
		applyLimit(match[1], 1<<10)
	}
	for _, match := range groupPattern.FindAllStringSubmatch(readFile("proc/self/cgroup"), -1) {
		for group, isRoot := path.Clean(match[2]), false; !isRoot; group, isRoot = path.Dir(group), group == "/" {
			applyLimit(readFile(path.Join("sys/fs/cgroup", group, "memory.max")), 1)
			applyLimit(readFile(path.Join("sys/fs/cgroup/memory", group, "memory.limit_in_bytes")), 1)
		}
	}
	return byteCount
}
