// Package faults tests the promises while nodes fail under load. It needs Linux.
//
// It has four parts. The traffic (environment_test.go) runs recorded clients on a real
// cluster. The faults (faults_test.go) are drawn from a seed and injected at failpoints
// or random times. The model (model_test.go) checks the history and the final state.
// The report (report_test.go) counts what was injected and summarizes the stalls.
//
// By default each test runs a short version. The flag -long selects the full one;
// docs/internals/testing.md lists the flags and the results.
package faults
