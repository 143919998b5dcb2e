# CI's wall time

## Problem

`.ci/run` took 24 to 28 minutes on 32 cores, for about 200 processor minutes of work. It had two stages. The first ended with the
longest simulation. In the second, eight scripts ran one after another, although most wait for real time.
