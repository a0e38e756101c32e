package main

import (
	"slices"
	"testing"
)

// Bug Z1977. The first try signs nothing, and the second signs but sends nothing.
func TestAPendingPaymentIsRepeatedUntilItsGatewayHasIt(t *testing.T) {
	var tries []int
	defer satOn.Clear()
	untilSatOn(7, func(seconds int) int {
		switch tries = append(tries, seconds); len(tries) {
		case 1:
			return 1
		case 3:
			satOn.Store(uint64(7), true)
		}
		return 75
	})
	if !slices.Equal(tries, []int{4, 8, 16}) {
		t.Errorf("the tries had %v seconds", tries)
	}
}
