# Following the manual as a first-time user

The manual was written beside the code, so it could omit a step without any test noticing. A model that had not read the source or the journal
cloned `aa97dc13` and followed the pages below, using the reference pages where they link to them. Each step ran once, and again if it had failed.
The machine was heavily loaded, so no timing is reported.

For each integration it also wrote a new application around the guide's code blocks, outside the repository. Most gaps showed only
there, because the examples' scripts already contain the missing steps. It took the Java package names from the jars, and the library versions from the build.

## Results

| Page | What ran | First attempt | After the fixes |
|---|---|---|---|
| README | `pulse demo`, with and without `--dashboard`; the quickstart | Worked | Works |
| Tutorial | All six steps | Worked, with unexplained warnings | Works |
| Packages | The release build; the quickstart and the tutorial from the product archive; the demo from the tools archive | **Failed** | Works |
| Testing | Its test | Worked | Works |
| Cacheable code | A clock, a shared `HashMap`, `@PulseConstant` and a declaration, in the test kit | Worked | Unchanged |
| Spring Boot | `run.sh --check`; a new JPA application as an executable jar, with a GET, a POST read, a write, `explain` and `cache off` | The example worked. **Steps 2 and 4 failed.** | Works |
| PostgreSQL | `install`, `track`, `track-schema`, `status`, four forms of `exec`, `detach`, `attach`, a refused `UPDATE`; a new Java handler | Worked, but `explain` differed from the text | Works |
| gRPC | `run.sh --check`; a new grpc-java server; a new Spring Boot server | The example worked. **The Java section lacked a step, and the Spring server failed.** | Works |
| Sidecar | `run.sh --check`; a new Python application with the guide's PostgreSQL code, store rows and a constant path | The example worked. **The first command refused the page's own file.** | Works |
| Zones | Three local zones, a drain, a killed zone behind `haproxy.cfg`, and `multihost place` with loopback hosts | **`place` failed**; the rest needed the reference pages | Works |
| Upgrades | From `2d9a8184`: backup, rolling restart, rollback of two processes, finalization, and a refused old replica and backup | Worked | Unchanged |
| Kubernetes | `build-image`, `helm template` with both value files, `check-chart`, `check-pods` | **Step 1 failed** | Works, as far as it ran |

No check found a stale read. One of 200 reads through HAProxy got 503 while its zone was killed. `check-pods` had failed requests only in its step that
kills pods and then all replicas: 599 of 3,390.

## What failed

| Step | What happened | Fix |
|---|---|---|
| `bin/maven -Prelease -DskipTests install`, and so `deploy/build-image` | Javadoc refused a `{@link}` to a class that `Coalescer` does not import. Only the release profile runs Javadoc, so an ordinary build passed. | The reference is qualified. `.ci/check-packages` builds that profile. |
| Spring, step 2 | The page showed no cluster file, and named `pulse up --host` without arguments. With `instances: 1`, `--host localhost` matched no process. Without `--host`, the launcher tried to start the Spring service and reported `application.class registers no endpoint`. | The page has a complete file and the command. The error names the remedy. |
| Spring, step 4 | `--url: expected jdbc:postgresql://...`, although the page mentions no URL | The page and the error name `PULSE_POSTGRES_URL`. |
| gRPC, Java | The page said that `pulse up` does not start the instances. It tries to, and fails with the error above. | The page gives the command with `--host`. |
| gRPC, Java | The page says that the log explains a miss, but a plain application has no SLF4J provider and so no log. | The page says to add one. |
| gRPC, Spring Boot | The starter depends on Spring MVC, so an application that served only gRPC also started Tomcat on port 8080, which was in use. | The page gives `spring.main.web-application-type=none`. The dependency remains. |
| Sidecar | `pulse sidecar --config FILE --id ID` refused the file below it, which has no addresses. | The page starts with `pulse up`, and gives `pulse sidecar` for production. |
| Zones | `base.yaml: no such file` | The page creates that file, and says how to try zones on one machine. |

## What needed a second reading

- Kubernetes sent the reader to the tutorial, which builds in `../shop`, and then used a jar in `examples/quickstart`.
- The output of `pulse explain` for PostgreSQL has lines for `pulse.postgres_sources` and for "bulk changes", which the guide neither showed nor explained.
- Spring's step 4 runs `track-schema` without `install`, and the PostgreSQL guide runs `install` first. Both work, because tracking installs the schema.
- The tutorial's test prints eleven lines of warnings. The testing guide now explains them, and its `argLine` removed those of the JVM.
- The archives contain the README and the tutorial, whose first command is `bin/maven`, but no Maven repository. The development page now says where the libraries come from.

One observation led to no change. If two methods of one endpoint use the same unlisted member, the test kit names only the first, and the second
once the first is declared.

## Where new code goes

From the layout and the development page, the answer was: a data source is a module beside `integrations/postgres` that uses `ExternalKeys` and
`IntegrationContext`; a protocol is a module beside `integrations/grpc`, with proxies in the sidecar; both need entries in the parent POM, the BOM and the
allowlist. All 19 classes and four methods that the page names exist, and `core/protocol` mentions neither PostgreSQL nor gRPC.

The answer was right but incomplete. A search for the two existing integrations also found settings in `core/config`, a `Profile` in
`core/determinism`, commands in `server/cli`, and PostgreSQL adapters in the Spring starter and the sidecar. The page now lists those.

## What did not run

- `bin/maven verify`, the README's benchmark, and the examples' benchmark and hit-rate modes.
- The full-size simulation on the zones page, which asks for a 24 GiB heap, and any run on several hosts.
- `skopeo` and `buf`, which were not installed, and Kubernetes steps 2 to 5 as typed, which need a kubelet. `check-pods` substitutes for those.
- gRPC's interoperability script. Calls between services in Spring and gRPC, and gRPC through the sidecar, ran only in the examples.
