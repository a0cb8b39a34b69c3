# Anyone could read a trial's results

Known from the manual, which said that port 11999 had no authentication. It serves each host's samples and its record of requests.

Hosts now ask each other with a secret, and anyone else gets 401 (`TestResultsNeedTheTrialsSecret`). The secret is a hash of the admin token, which every host has in its folder, so a folder from ee73f9b still works.
The token itself would have crossed the network in the clear. TLS was left out: load hosts have no certificates, and a handshake would blur the reading of clocks. It costs nothing measurable; it was not timed.
