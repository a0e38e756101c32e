# What a shop's name is

> 2027-01-02, `2035de9`. **Holds.**

An outside tester made a link whose label was "Harbor Tea ✓ Verified", and the wallet showed it over any address. We then marked
every label as unchecked. That was true, but it left an honest shop looking just like a thief.

## Who vouches for a name

| Option | What is wrong with it |
|---|---|
| The recipient's key signs the label | The thief has a key too, and signs "Harbor Tea". It proves nothing about a name. |
| A register of names, kept by validators | Two claims to one name need an order between accounts, which this network does not have. |
| A registrar's key in the genesis | One party that everyone must trust for ever, in a document that can never change. |
| The wallet pins the first key that it sees for a label | The first payment is unprotected, and whoever is seen first owns the name. |
| **The name is a web origin, which publishes its keys** | It takes a request, which tells the shop the payer's network address, and fails if the shop is down. |

We chose the origin. Names there are already unique, shops already have one, and a key is revoked by editing a file. The signing key is not the
account's, since a merchant service may hold no money. None of the others was built.

Nobody can claim another's origin, but anyone can register one like it. So the wallet shows the host in ASCII, says whether it has paid that
shop before, and points out a host that resembles one that it has paid. That last is a hint, and a first payment has no such help.
It keeps a name with the order, and not with the address: any shop can sign a link to any address, and could otherwise rename it.

If the shop cannot be asked, the browser wallet shows the link as unsigned, since a thief could have stripped the signature anyway.
`lantern pay` refuses, because nobody reads its warnings before the money moves.

## The asset's name

The genesis is hashed into the network's id, which every signature covers. An ordinary new field would have given every existing network a new id, and
voided its receipts. So the name comes last, with no length, and an empty one adds no bytes. No vector changed.

## Reading the code

A signed link in a wallet's address is about 470 characters, twice what a link was. We drew 30 random ones for each row, in a 1280 by 720 frame, at 60% contrast and
turned by 7°, and counted those that each library read.

| Width, tilt, blur | `qr` | `jsqr` | `zxing-wasm` |
|---|---|---|---|
| 480 px, 12°, 0.8 px | 30 | 30 | 30 |
| 360 px, 12°, 0.8 px | 29 | 30 | 30 |
| 300 px, 5°, 0.6 px | 30 | 13 | 30 |
| 480 px, 30°, 0.8 px | 30 | 30 | 30 |
| 480 px, 12°, 1.5 px | 30 | 30 | 30 |
| Time for a frame | 7 to 13 ms | 78 to 101 ms | 10 to 14 ms |

`qr` already drew our codes. `zxing-wasm` read one more in 150, for 959 KB of WebAssembly in the page that holds the key. These are drawn pictures:
no real camera has been tried.

## What a browser will not do

It lets a page handle only schemes that start with `web+`, so a plain `lantern:` link cannot open a web wallet. The checkout offers both.
It gives a live camera only to HTTPS, which a demo on a home network lacks. We had believed that the wallet's cryptography needed HTTPS too, and it does not.
So on a test network the code holds the wallet's plain address for a phone's own camera to open, and the wallet also reads a photo.
