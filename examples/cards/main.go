// Command cards authorises card payments, on Cellgate. A merchant reserves an amount on a
// card, and later captures some or all of it. Otherwise the hold is voided, or expires.
//
// A card and its holds are in one cell. A merchant is most likely in another, so a capture
// pays it by a message. docs/applications.md runs this program.
package main

import (
	"github.com/ferrowise/cellgate/appkit"
	"github.com/ferrowise/cellgate/cli"
)

func main() { cli.Main(appkit.New("cards", operations()...)) }

func operations() []appkit.Op {
	return []appkit.Op{
		appkit.Write("reserve", "/v1/cards/{id}/holds/{hold}", reserve),
		appkit.Write("capture", "/v1/cards/{id}/holds/{hold}/capture", capture),
		appkit.Write("void", "/v1/cards/{id}/holds/{hold}/void", void),
		appkit.Write("fund", "/v1/cards/{id}/funds", fund),
		appkit.Write("expire", "/v1/cards/{id}/expire", sweep),
		appkit.Read("card", "/v1/cards/{id}", showCard),
		appkit.Read("hold", "/v1/cards/{id}/holds/{hold}", showHold),
		appkit.Read("merchant", "/v1/merchants/{id}", showMerchant),
		// Raise the version if a payment comes to mean something that earlier stores must not act on. They then wait.
		appkit.Receive("pay", pay).Version(1),
		appkit.Receive("time_up", expire),
	}
}
