# C7. The standalone client clashed with SnakeYAML

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** Beside SnakeYAML 1.30 a program got `NoSuchMethodError`.

**Cause.** The jar held SnakeYAML under its own name.

**Fix.** It is renamed like the other libraries.

**Test.** `ShadingIT` fails for any class or service in the jar that is not under `dev.tollgate`.

**The first case again.** A program that uses SnakeYAML 1.30 and the client's own YAML reader runs, with either jar first on its
class path.
