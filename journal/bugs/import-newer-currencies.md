# An import refused newer currency codes

**Found by** an independent tester of the public interfaces.

**How it showed.** `ves` and six other codes in lower case were refused.

**Cause.** The table of `x/text/currency` is CLDR 32's.

**Fix.** The seven codes are listed beside it. Giving any three letters capitals would make a currency of `KSh`.

**Cost.** The list must follow ISO 4217.

**Tests.** `TestNewerCurrenciesAreGivenCapitals`.
