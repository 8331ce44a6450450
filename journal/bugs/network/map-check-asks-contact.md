# A map check asked the contact whose map it doubted

**Found** by a model's repetition of `requests_leave_a_minority_whose_contact_keeps_the_old_map`. It failed 18 of 400 runs.

While a request is overdue, a session asks a random server for its map, because its contact may be in a minority. The draw included
that contact, which had just answered a poll. In a pool of 20 servers, one check in 20 was thus wasted, and the call resumed a second later.

A check now asks the polled contact only if no other candidate is reachable. It costs no request and no connection.

**Tests.** That test is unchanged. `check_asks_the_polled_contact_only_if_no_other_server_is_reachable` covers the choice.
