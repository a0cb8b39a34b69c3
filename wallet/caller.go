package wallet

import (
	"cmp"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
)

// A Command has its keys as the caller gave them, beside the caller's tenant. A Machine joins the two as it admits
// the command, by cellgate.StoredKey. Every other key in this package is a stored one: in rows, timers, messages and results.
// So no use of a key can forget its tenant, and the main tenant's bytes are those of a cluster without tenants.

// storeKeys gives a valid command the keys under which its own are stored.
func (c *Command) storeKeys() {
	if c.Tenant == "" || !c.Op.UsesKey() {
		return
	}
	c.Key = cellgate.StoredKey(c.Tenant, c.Key)
	if c.Hold != "" {
		c.Hold = cellgate.StoredKey(c.Tenant, c.Hold)
	}
}

// fitVersion reports whether a write can run at a home's version. A gateway may hear of V2 a moment before the
// home does, whose folder can until then hold nothing new. A write that has a tenant or a Feature must come again, and any other loses its caller.
func (c *Command) fitVersion(at cellgate.Stamp) bool {
	if at.Version >= cellgate.V2 {
		return true
	}
	c.Caller, c.Wait = "", false
	return c.Tenant == "" && c.Feature() == ""
}

func checkStoredKey(stored string) error {
	stored, _ = SplitLeg(stored)
	tenant, key := cellgate.SplitKey(stored)
	return cmp.Or(optional(tenant, CheckName), CheckName(key))
}

// mainCaller is the name of the token that has every scope.
const mainCaller = "wallet"

// callerForm says how a caller's name is coded. The numbers are stored.
type callerForm uint8

const (
	noCaller callerForm = iota
	// walletCaller stands for mainCaller, which so takes no room.
	walletCaller
	// namedCaller is followed by the name.
	namedCaller
)

func formOf(caller string) callerForm {
	switch caller {
	case "":
		return noCaller
	case mainCaller:
		return walletCaller
	}
	return namedCaller
}

// codeName codes what follows the form.
func (f callerForm) codeName(k *codec.Coder, caller *string) {
	switch f {
	case noCaller:
	case walletCaller:
		if k.Reading() {
			*caller = mainCaller
		}
	case namedCaller:
		codec.String(k, caller)
	default:
		k.Fail()
	}
}

func codeCaller(k *codec.Coder, caller *string) {
	form := formOf(*caller)
	codec.Uint(k, &form)
	form.codeName(k, caller)
}

// A stored Kind has its caller's form in two bits that no Kind uses. As an optional last
// part, a caller would cost a plain entry ten more bytes, for the empty parts before it.
const formShift, formBits = 4, Kind(3 << 4)

func codeKindAndCaller(k *codec.Coder, kind *Kind, caller *string) {
	both := *kind | Kind(formOf(*caller))<<formShift
	codec.Uint(k, &both)
	if k.Reading() {
		*kind = both &^ formBits
	}
	callerForm(both&formBits>>formShift).codeName(k, caller)
}
