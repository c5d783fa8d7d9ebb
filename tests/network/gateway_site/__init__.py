"""The main job through gateways on many machines. It needs only Python's standard library."""
