# The chart printed large numbers with an exponent

**Found by** a model that tested the clients part: `clients-chart-renders-large-limits-as-floats`.

**Symptom.** `maxIops: 1000000` became `"1e+06"`, and the class provisioned nothing. A numeric image tag had the same fault.

**Cause.** Helm reads the numbers of a values file as floats.

**Fix.** `voldrain.scalar` prints them as JSON.

**Test.** The rig's `numbers`.
