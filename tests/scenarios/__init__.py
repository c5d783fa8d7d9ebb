"""The operator's scenarios and fault tests, on real processes."""
