//go:build !unix

package controller

import "math"

func getDescriptorLimit() int64 { return math.MaxInt32 }
