"""Tests of the installed SDK and of the packages."""
