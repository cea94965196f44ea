# W27: The web page gave false reasons, and lost the reader's place

Status: fixed

Found by a tester that was a model.

| fault | cause | fix |
| --- | --- | --- |
| A query whose client had left was said to have no room, beside an empty site. | The list gave its last refusal, though the leader no longer plans it. | The leader says that it is unattended, and gives no reason. |
| An incident's list said that nobody was refused "in the last day", and had no total. | The sentence ignored the span. | It names the span, and the refusals are counted by tenant. |
| On a phone, the answer to Find was below the screen. | Nothing scrolled. | It is brought into view. |
| Tenants' rows moved under the focus, and "Show all" lost it. | Each refresh sorted them, and the button removed itself. | The order holds while the table has the focus, which passes to the next row. |

**Test.** `page.test.js`, in Chromium, and `ActivityTest`.
