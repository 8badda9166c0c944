# OTHER-389: the image, the tarball and the npm package lack what they refer to

Found by two independent testers (models), of the specifications and of the user's journeys.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The image's demo has no seat map | The build context excluded `examples`, and Maven skips a missing resource directory | The context has it | `BuildContextTest` |
| The tarball's manual has 18 dead links | It links to the source tree | The tarball has the examples, the journal and the linked READMEs. Three links to sources are plain names | `distribution/check tarball` |
| The TypeScript example needs `@types/node` | The public declarations imported those of the transport | `Credentials` is in `types.ts`, and `followSeats` is internal | `TypeScriptClientTest`, whose `skipLibCheck` had hidden it |

No image was built, as the test machine has no Docker.
