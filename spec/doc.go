// Package spec holds a Promela model of the cutover, and the test that checks it with Spin.
package spec
