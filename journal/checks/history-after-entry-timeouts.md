# Independent history check after the callers' entry timeouts

It found bugs [421](../bugs/421-einval-for-a-replaced-descendant.md) and [422](../bugs/422-close-hides-lost-buffer.md).
