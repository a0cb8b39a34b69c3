# A quoted date was refused as no date

**Found by** an independent tester, with variants of a file of sites.

`expires: "2030-01-31"` got "must be a date, ... such as 2027-01-31, not "2030-01-31"", which names no cause. YAML takes a quoted date for text, and the library reads text only as a whole time.
The message now says that a date goes without quotes, as it does for a number. A file that must quote, such as JSON, can give a time with its zone. The test is in `internal/node/config/tenant_test.go`.
