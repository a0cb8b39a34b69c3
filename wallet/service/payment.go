package service

import (
	"fmt"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/wallet"
)

// paymentBody leaves a mode past the last if the body names an unknown one.
func paymentBody(r cellgate.Request, cmd *wallet.Command) {
	var body struct {
		Legs []struct {
			To        string            `json:"to"`
			Amount    int64             `json:"amount"`
			Reference optional[string]  `json:"reference,omitzero"`
			Pocket    optional[*string] `json:"pocket,omitzero"`
		} `json:"legs"`
		Mode      optional[string] `json:"mode,omitzero"`
		Reference optional[string] `json:"reference,omitzero"`
		Hold      optional[string] `json:"hold,omitzero"`
		Final     optional[*bool]  `json:"final,omitzero"`
	}
	r.JSON(&body)
	p := &wallet.Payment{Legs: make([]wallet.Leg, len(body.Legs))}
	for body.Mode.present && p.Mode <= wallet.ModeEach && p.Mode.String() != body.Mode.value {
		p.Mode++
	}
	for i, leg := range body.Legs {
		p.Legs[i] = wallet.Leg{To: leg.To, Amount: leg.Amount}
		if leg.Reference.present {
			p.Legs[i].Reference = leg.Reference.take(r, fmt.Sprintf("legs/%d/reference", i))
		}
		if leg.Pocket.present {
			p.Legs[i].Pocket = pocketIn(r, &leg.Pocket, fmt.Sprintf("legs/%d/pocket", i))
		}
	}
	cmd.Payment, cmd.Amount, cmd.Terms = p, p.Total(), debitTerms(r, &body.Reference, &body.Hold, new(optional[*bool]))
	cmd.Partial = is(false, r, &body.Final, "final")
}

// awaitPayment has a pending payment's answer wait, and then shows how it has ended.
func awaitPayment(answer *cellgate.Response, r *wallet.Result, reply cellgate.Reply) {
	if later, came := decodeOK(reply.Awaited); came {
		r.Payment = later.Payment
	}
	answer.Provisional = r.Payment.Status == wallet.Pending
	answer.Headers = []cellgate.Header{{Name: headerTransfer, Value: r.Payment.Status.String()}}
}

func renderPayment(b jsonText, key []byte, p *wallet.Payment) jsonText {
	b = b.name(`{"key":`, key).text(`,"status":`, p.Status.String()).reason(p.Reason).text(`,"mode":`, p.Mode.String()).
		number(`,"amount":`, p.Total()).number(`,"version":`, int64(p.Version)).optionalText(`,"reference":`, p.Reference)
	return list(b.raw(`,"legs":`), p.Legs, renderLeg).raw("}")
}

func renderLeg(b jsonText, leg *wallet.Leg) jsonText {
	return b.text(`{"to":`, leg.To).optionalText(`,"pocket":`, leg.Pocket).number(`,"amount":`, leg.Amount).text(`,"status":`, leg.Status.String()).
		reason(leg.Reason).optionalText(`,"reference":`, leg.Reference).raw("}")
}
