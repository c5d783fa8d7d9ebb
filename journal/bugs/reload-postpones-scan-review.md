# A reload postpones a scan report

**Open.** **Found by** an independent model-run test of 57023be. No fix was tried.

- **Symptom:** After `attempt_timeout` is raised in an idle partition, a scan is reported only at its next attempt. A regression of b8ca697.
- **Cause:** By reading: `is_idle` depends on the settings, so `resume_reviews` skips the postponed reviews.
- **Test:** None yet.
