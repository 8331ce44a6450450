# A later request hid a late answer

**Found** by a model, in a failure of `a_late_answer_extends_the_timeout_up_to_three_times`. It failed 10 of 60 runs.

An answer's delay was measured from the connection's last request. A waiting client sends map checks to random servers, so one in five
reached the late server, and its answer then looked prompt. The timeout was not extended.

The delay is now measured from the answered request, or from the previous answer if that is later. The test is unchanged.
