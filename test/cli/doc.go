// Package cli tests the operator commands and the dashboard through the real binary.
package cli
