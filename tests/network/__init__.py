"""Real processes in network namespaces, under partial network failures."""
