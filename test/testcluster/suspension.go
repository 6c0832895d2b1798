package testcluster

import (
	"context"
	"fmt"
	"os"
	"strings"
)

// WaitForSuspension waits until a process is stopped. A failpoint is logged before its
// signal is sent, so an earlier Resume would be lost. Without /proc, it returns at once.
func (c *Cluster) WaitForSuspension(name string) {
	c.t.Helper()
	c.WaitUntil(func(context.Context) error {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.GetProcess(name).GetPID()))
		if os.IsNotExist(err) || strings.Contains(string(status), "State:\tT") {
			return nil
		}
		return fmt.Errorf("%s is not suspended", name)
	})
}
