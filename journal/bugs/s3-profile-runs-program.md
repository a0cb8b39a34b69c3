# An AWS profile could make a node run a program or call a portal

**Found by** reading minio-go 7.4.1. Its `FileAWSCredentials` merges `~/.aws/config` into the credentials file. For a profile without keys it runs `credential_process`, with no time limit,
or sends a cached token to Amazon's single sign-on portal. Our comment said that the client calls only its endpoint.

| Option | Verdict |
|---|---|
| Document it | A store would run whatever its user's profile names, and a hung program would hold the backup |
| Check the file, and then hand it to the library | The library reads it again for each call, so the check could be out of date |
| **Read the three keys ourselves,** with the INI parser that the library uses | Chosen. The file is still read for each call, so keys can be replaced |

The parser's error quotes the line, which may be a secret, so ours names only the file.

**Tests.** `TestProfileRunsNoProgramAndCallsNoPortal`, whose HTTP client makes no connection, and `TestKeysAreReadFromAFileAsPeopleSaveIt`.
