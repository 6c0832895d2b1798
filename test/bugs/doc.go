// Package bugs runs the shell scripts in its subdirectories, each of which reproduces one bug on a real cluster.
//
// A script must pass, unless the marker <name>.xfail lists the labels of the assertions that its open bug fails.
// See docs/internals/testing.md.
package bugs
