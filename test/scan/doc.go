// Package scan tests the copy and the verification of large tables in physical order: their reads, the order that they keep, and a live tenant.
package scan
