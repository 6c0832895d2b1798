// Package links checks random histories of rows that change their parent, tenant or key during moves.
package links
