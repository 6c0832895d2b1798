// Package promises checks the documented guarantees from the outside, while nodes fail under load.
//
// Its client and its history check were written from the guarantees alone, and share no
// code with internal/local/workload or internal/local/history, so one defect cannot hide in both.
// journal/independent-check.md lists the promises.
package promises
