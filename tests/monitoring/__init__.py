"""Tests of the metrics, the logs, the alert rules and the dashboard."""
