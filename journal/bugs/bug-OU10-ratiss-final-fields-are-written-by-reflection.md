# OU10. Ratis's final fields are written by reflection

Status: open

**Found by** a model, which read the code of 0.6.0 against what its libraries and stores document.

**Rank 3.** The fields are **confirmed** final. The JDK's side is **suspected**, from memory of JEP 500.

- **The code.** `HandOffs` writes `serverExecutor` and `awaitForSignal`, and `RatisSettings.allowSilence` writes `rpcTimeoutMax`. The README asks for "JDK 17 or later".
- **Outside.** JDK 26 warns of such writes, and a later release is to refuse them.
- **Consequence.** A warning now, and later a replica that stops with "Ratis has changed".
- **Cure.** Name the JDKs that are tested. From 26 on, pass `--enable-final-field-mutation`.
