// Usage: verify NETWORK_FOLDER RECEIPT.json
package main

import (
	"fmt"
	"log"
	"os"

	"lanternpay"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: verify NETWORK_FOLDER RECEIPT.json")
	}
	network, err := lanternpay.Load(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	receipt, err := os.ReadFile(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	transfer, err := network.VerifyReceipt(receipt)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(transfer.Recipient, "was paid", transfer.Amount)
}
