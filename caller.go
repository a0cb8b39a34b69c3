package cellgate

import "strings"

// Caller is who sent a request.
type Caller struct {
	// Name is the token's: "wallet", "admin" or a named token's. It is empty until the cluster is at V2,
	// so that a command which carries it never reaches an earlier program. A Machine's Stamp.Version may lag by a moment.
	Name string
	// Tenant owns the request's idempotency keys. It is empty for MainTenant, and before V2 there is no other.
	Tenant string
}

// MainTenant is what operators call the tenant of the wallet token, and of every key from before there were tenants.
const MainTenant = "main"

// tenantEnd follows the tenant in a stored key. It is a control character, which no caller's key may have.
// It is not the zero byte, which ends the parts of a row's key.
const tenantEnd = "\x1f"

// StoredKey returns the name under which to keep a tenant's idempotency key, which must have no control character.
// Those of two tenants always differ, and the main tenant's is the key itself.
func StoredKey(tenant, key string) string {
	if tenant == "" {
		return key
	}
	return tenant + tenantEnd + key
}

// SplitKey undoes StoredKey.
func SplitKey(stored string) (tenant, key string) {
	if tenant, key, found := strings.Cut(stored, tenantEnd); found {
		return tenant, key
	}
	return "", stored
}
