#!/usr/bin/env python3
"""The former name of `bench/run ranks`."""

import os
import sys

os.execv(sys.executable, [sys.executable, os.path.join(os.path.dirname(__file__), "run"), "ranks", *sys.argv[1:]])
