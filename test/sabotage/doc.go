// Package sabotage injects defects into a mover and requires that a check stops each one: before
// the flip or, if no earlier check can detect it, in the copy audit, with no row destroyed. Each
// test also disables that check and observes the loss, which proves that the check is the cause.
package sabotage
